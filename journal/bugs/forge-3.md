# forge 3: with one host away, a second power loss of a member that still reads its disk leaves the store waiting

Rank 3. Fixed.

**Found** by an independent tester, a model, on 6cbdf33.

**Showed** in 2 of 2 runs. Host 1 was away, and the pact had been made. Host 3, whose disk read 10 MB/s, lost power, then host 2, then host 3 again while it was still reading.
The store then asked for host 1 or `confirm disk-not-restored`. Nothing was lost. If host 3 finished reading first, writes resumed in 0.6 s.

**Cause.** Host 2's new process has forgotten host 3's promise, and a member repeats a promise only once it is whole. One that reads its disk is not.

**Fix.** A member repeats its promise once its log has reached its floor, whether or not it has read or synced that. The promise must cover all that its maker ever helped to commit,
and rests on the witness's log alone. Without the floor it is the model's fault `pact_before_floor`, which loses a write. A new pact still needs a whole member.

**Model.** It had no loading, so a member can now stay short of whole until any moment. All searches in `model/reading.rs` hold:

| While the member reads | States |
|---|---|
| Its witness crashes, and it is put back, around a write | 6,678 and 6,103 |
| Any member crashes and any loses power, on any disk | 118,873 |
| The three power losses above, and an election | 1,333,068 |
| Both copies of a write go back, and no loss may be hidden | 3,465,459 |
| Of five, one of its two witnesses crashes | 2,236,472 |

Only the first runs in CI. Three wider searches, with two that witness each other and any restarts, were stopped after seven minutes, and had found nothing.
20,000 seeds of `store`, 5,000 of `store-of-five`, and 1,500 each of `together` and `store-changing` pass.

**Test.** `a_member_that_reads_its_disk_repeats_its_promise_to_a_new_witness`, in `lab/quorum`, was expected to fail, and passes.
