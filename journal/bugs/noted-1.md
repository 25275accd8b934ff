# The lab counted 1,810 ACKs that were ahead of the log

Rank 1. Open until a valid run of the check on separate machines passes.

**Found** by [the one such run of 0.9.0](../independent-check.md#the-last-check-of-090), which a model made. Its record was not kept.

If they were true, a successor could lack input that had been acknowledged.

**A possible cause.** A tester, also a model, raised the same alarm falsely on one machine. A probe is 4,096 bytes behind, which on a short connection is before its first byte.
The lab gave it to any later stream on those ports within 16 MB, and took its ACK for that stream's. The five alarms that the run named look so. That clears none of them.

**Done.** A packet with no data now goes to the stream that it fits, and its ACK decides between two. Ignoring such packets beyond a stream's end would have missed a true early ACK behind lost data.
The test is `a_probe_of_an_earlier_connection_is_no_ack_of_a_later_one_and_its_own_acks_still_count`.
