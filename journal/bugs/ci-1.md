# ci 1: a test of dialling failed about once in twenty runs

Rank 3. Fixed. The fault was the test's.

**Found** by CI, in `peers_that_never_answer_do_not_hold_up_the_dials_to_the_others`.

**Showed.** After the takeover one of the six living peers was never dialled, and its payment never ended. It repeated in run 24 of 24 and run 13 of 16.

**Cause.** The set-up ends when each peer has *sent* its `node_announcement`. In a traced failure the active was killed 8 ms later, before that was
committed, and the successor listed the peer with no address. The peers had called the node, and this test forbids them to call again.

**Wrong guess.** That the packet filter had swallowed the dead instance's resets. Every peer saw its connection end within 40 ms.

**Fix.** The test waits until the node lists every peer's announcement, which it does only once that is committed. No limit changed. The test is stricter for it: all
of the silent peers are now dialled, and before, those without an address were not.
