# broker 1: a lagging bitcoind that is listed first blocks every handover

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** The first of two shared sources was three blocks behind, and took itself for current. An active that was cut off from its peers never handed over. One that had lost the
sound source forwarded on an old tip.

**Cause.** A standby reported the height of its first passing source, and the active that of its best. So both standbys looked stale.

**Fix.** A standby remembers each source's last height, and reports the greatest. It no longer waits for sources that are listed earlier.

**Test.** `a_standby_has_the_height_of_its_best_source_although_the_first_lags`, seen to fail.

**Cost.** None.
