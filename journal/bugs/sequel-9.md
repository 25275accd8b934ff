# A splice in got round the policy's contest delay

Rank 3. Fixed after 0.9.0.

**Found** by a tester, a model.

**Showed.** A channel of 1,000,000 sat was spliced to 50,000,000, and kept its delay of 288 blocks.

**Cause.** Growth was checked only for the peer's funds.

**Fix.** Under a policy, our own splice in also needs half of the new size's delay.

**Test.** `under_a_policy_our_own_splice_in_keeps_to_the_contest_delay`.

**Cost.** None.
