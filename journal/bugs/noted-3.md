# The check counted messages of a superseded instance, and signatures with no quorum

Rank 1. Open until a valid run of the check on separate machines passes.

**Found** by [the one such run of 0.9.0](../independent-check.md#the-last-check-of-090), which a model made. Its record was not kept.

There were 15,016 of the first. Two signatures came over 2 s after the quorum was lost.

**A possible cause.** The way to the peers was clogged, and packets were dated on arrival. A tester, also a model, raised both alarms falsely on one machine with a queue.
The first packet that the lab named came long before the clog, through a relay, and is unexplained.

**Done.** Both are now [dated where they left](../dating-packets.md). The 2 s stay, though slow commits can stretch the lease to 5 s, so that verdict may still raise a false alarm.
