# surveyor-1: a move that was taken back held the node's output

Rank 2. Fixed. The first fix of [auditor-2](auditor-2.md) caused it, and no release had it.

**Found** by an independent tester, a model.

**Showed** with a translated address, no knocks and quiet peers. A move that had never worked was taken back, and the node's own payments hung for 15 s, until LND's keepalive.

**Cause.** Only keepalives left before the proof, and a connection with output sends none.

**Fix.** While the last carrier asks for the address back, all output leaves there, as after a stall. Resets are ignored until 1.5 s after the proof.

**Test.** `the_old_host_asks_again_for_an_address_whose_move_was_called_off`, whose new assertion was seen to fail.

**Cost.** If the address had left, that output is lost, and TCP sends it again.

**Left.** If another host is asked before any packet has proved the address back, output is held until that move ends. The tester saw 72 and 78 s with the first fix, where the proof came late.
With this one, no payment in four runs of that case took over 3.4 s.
