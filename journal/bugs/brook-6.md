# brook-6: the lab and the check raised four alarms falsely

Rank 3. Partly fixed.

**Found** by an independent tester, a model, on 0.9.0.

**Showed.** On one machine, with a sound node, a queue on one host's uplink or a probe from an earlier connection raised each alarm of [noted-1](noted-1.md), [noted-2](noted-2.md) and [noted-3](noted-3.md). That shows a sufficient cause, and clears none of them.

**Fix.** Packets are [dated where they left](../dating-packets.md), and a probe goes to its own connection.

**Left.** The check allows 2 s for signatures after a quorum is lost, though slow commits can stretch the lease to 5 s. One late packet in another tester's record is untraced.
