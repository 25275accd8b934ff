# The testers' scripts that no longer apply after 0.9.0

The scripts are beside the repository. A sound fix leaves these wrong, or unable to set their case up. Each was copied with the change below, and the copy is right.
A model that wrote neither the fix nor the copy compared them, but where the last column says otherwise.

| Script | Why it no longer applies | The change | As strict? |
|---|---|---|---|
| sequel-1, miner-3 | The node refuses the close and hangs up. The scripted peer reconnects, revokes, and then mines a revoked commitment | `second.revoke = lambda: None` before it fails the HTLC | Yes. Wrong on 0.9.0 |
| miner-1 | The same | The same | Not compared. Wrong on 0.9.0 |
| herald-1 | The refusal comes after 30 s | The peer waits 45 s for a message, and not 10 | Not compared |
| Every script in which a scripted peer splices | Little is at stake unless that peer is allowed | List it in `channels.splice_peers` | Yes |
| graft-1 | The splice is refused, with advice | It follows the advice, and orders again | Yes |
| graft-5 | There is a stage `signing` | Its set-up takes that stage | Yes |
| graft-2, sequel-9 | The node aborts the splice | An abort counts as right | Slightly looser: for any reason |
| calls-1 | Forwards no longer pass once a tool is revoked | It releases the tool | Yes |
| noted-17 | A parked host gives no count of blocks | No count is right too | It still takes no false count |
| brook-1 | The status names the fault, and withdrawn sessions acknowledge early | It allows both, and `--at-once` allows no early ACK | **No.** A new payment can stand in for a stuck one, and it does not check that a withdrawn session is reset |
| brook-6 | Its wire reads packets late on a busy machine | It takes the kernel's times | Yes |

These have no copy yet, and so show nothing on the present code.

| Script | Why |
|---|---|
| rogue-4 | It loads its channels with splices of false coins, which the node now refuses. It was right on a build that had its own fix |
| setup-3 | It takes a payment that passes to mean that no alert is due. Payments now pass by the hosts' own addresses, while the routed one is rightly reported dark |
| joiner-2 | The withdrawal that it needs is refused |
