# plugs 5: a restarted instance forgets all but a channel's last former fee

Rank 3. Open.

**Found** by an independent tester, a model, on 4dbe479.

**Showed** in 2 of 2 runs. Raise a channel's fee twice with `picket fees`. Write 16 MB of log, which brings a checkpoint. Restart
a standby and hand over to it. A payment at the first fee got `fee_insufficient` 58 s after the changes, although each former
policy is to keep its ten minutes (b5e0984). Without the restart it is paid.

**Cause.** `Policies::earlier` in `crates/router/src/policy.rs` is `serde(skip)`. It is kept from the changes in the log, so an
instance that starts from an image lacks it.

**Fix.** The tester suggested none. A checkpoint must carry the earlier policies, in a form that 0.5.0 can read.

**Test.** `each_old_policy_outlasts_a_start_from_a_checkpoint`, in `crates/router`, is expected to fail.
