# plugs 5: a restarted instance forgets all but a channel's last former fee

Rank 3. Fixed.

**Found** by an independent tester, a model, on 4dbe479.

**Showed** in 2 of 2 runs. Raise a channel's fee twice with `picket fees`. Write 16 MB of log, which brings a checkpoint. Restart
a standby and hand over to it. A payment at the first fee got `fee_insufficient` 58 s after the changes, although each former
policy is to keep its ten minutes (b5e0984). Without the restart it is paid.

**Cause.** `Policies::earlier` in `crates/router/src/policy.rs` is `serde(skip)`. It is kept from the changes in the log, so an
instance that starts from an image lacks it.

**Fix.** A checkpoint writes the channel's image as it was before the changes that are still in their grace, and then those changes, in one record.
These are items that 0.5.0 knows, and they leave it with the same state as before.

**Test.** `each_old_policy_outlasts_a_start_from_a_checkpoint`, in `crates/router`, seen to fail. It now also checks that each policy ends on time.

**Cost.** About 20 bytes in a checkpoint for each such change. A checkpoint by 0.5.0 drops the earlier policies, which that release does not honour either.
