# crews 6: with one host down, history never leaves a small store, and all forwards fail

Rank 2. Fixed.

**Found** by an independent tester, a model, on 4dbe479.

**Showed** twice, and once on 0.5.0. Set `store.quota_mb` to 64, stop one host's instance and member, and make 18 MB of history.
From 16 segments on, every forward fails and changes through the API are refused, until the third host returns. `status` gives the
reason. It needs a quota of at most 128 MB: with 256 MB, forwards went on through 70 MB of history.

**Cause.** Two hosts suffice only past a fixed 32 segments (`MAX_UNSAVED_SEGMENTS` in `History::saving`,
`crates/history/src/state.rs`), but the store is nearly full at a quarter of its quota. 899d60b left that number as it was.
One run of the script after that commit ended the same way.

**Fix.** The log waits for the third host with at most a sixteenth of the quota, and with nothing once the store is nearly full. See [reign 4](reign-4.md) for what happens then.

**Test.** `the_log_carries_few_segments_in_a_small_store_or_into_a_checkpoint` checks the rule, and was seen to fail without the quota's part. The tester's script is right.

**Cost.** With a quota under 512 MB and a host down, history is on two hosts' files alone sooner.
