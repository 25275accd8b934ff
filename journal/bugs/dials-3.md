# dials 3: an outvoted clock dates takeovers, and old votes overrule a corrected one

Rank 3. Fixed.

**Found** as two leads by testers, which were models, in the fix of [books 14](books-14.md). Both were then shown on a running cluster.

**Showed.** A standby whose clock was ten minutes fast, and had been outvoted, took over, and `picket history` had that ten minutes in the future. With both
standbys' instances down, the active went on overruling its own clock although another host's now agreed with it.

**Cause.** The log and the watch for outages read the host's clock. And only instances were asked for the time.

**Fix.** Both use the agreed clock. When an instance does not answer, the store member on its host is asked. Nothing commits without another host's
member, so one of the two votes is then current, and an old one cannot overrule the two.

Forgetting a dead host was turned down. After a host loss, its last vote is what lets the third host outvote a successor with a wrong clock.

**Test.** `an_outvoted_clock_dates_no_takeover` and `the_clocks_of_hosts_whose_instances_are_down_still_vote`. Both failed first. The dates of outages
have no test of their own.

**Cost.** One more small request a second to a host whose instance is down, and four if its member is of 0.5.0.
