# forge 3: with one host away, a second power loss of a member that still reads its disk leaves the store waiting

Rank 3. Open.

**Found** by an independent tester, a model, on 6cbdf33.

**Showed** in 2 of 2 runs. Host 1 was away, and the pact had been made. Host 3, whose disk read 10 MB/s, lost power, then host 2, then host 3 again while it was still reading.
The store then asked for host 1 or `confirm disk-not-restored`. Nothing was lost. If host 3 finished reading first, writes resumed in 0.6 s.

**Cause.** Host 2's new process has forgotten host 3's promise, and a member repeats a promise only once it is whole. One that reads its disk is not.

**Fix.** None was built. The plain one, to promise before being whole, is the model's fault `pact_before_whole`, with which it loses a write.
A narrower rule, for a member that lacks only its reading, would change the store's recovery for a case of three power losses, and was not tried.

**Test.** `a_member_that_reads_its_disk_repeats_its_promise_to_a_new_witness`, in `lab/quorum`, is expected to fail. Its control passes.
