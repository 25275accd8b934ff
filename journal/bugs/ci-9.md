# ci 9: a test of sabotage passed by the luck of its seeds

Rank 3. Fixed. The fault was the test's.

**Found** by CI, in `a_write_that_overlooks_a_notice_that_is_being_weighed_is_seen`, after changes to the log and the store had shifted what each seed does.

**Cause.** It wanted a false alarm within 200 seeds. Of the first 1,500, 8 end in that alarm, from seed 240 on, and 48 more in a hidden doubt, from seed 91 on.
At that rate, a window of 200 has no false alarm in one case of three. The rate before those changes was not measured.

**Fix.** The fault must still be caught within 200 seeds. Of 2,000 seeds, ten must end in the false alarm, which is the old one in 200. Today 15 do.

**First attempt.** It asked for one in 2,000. A second reader, a model, showed that to be looser, and gave this form.
