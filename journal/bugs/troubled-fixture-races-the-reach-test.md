# A fixture's test raced the active's test of its peers

Fixed. The fault was the test's.

**Showed.** `open::a_troubled_cluster_of_0_6_0` failed once after 63 s on a loaded machine, and its output was lost. At a load of about 200 on 32 cores it then failed five times
in eight, after 63 to 66 s, each time waiting for "the alert".

**Cause.** The fixture runs with no peers. Within seconds the active finds that it reaches none, and from then on `picket status` rightly fails. The test looked for the alert in
the report only if the command succeeded, and otherwise in the error. So it passed only if it asked before the active had tried its peers.

**Wrong guess.** That the other peers had come to count as absent, which disables their channels. That takes 90 s.

**Fix.** It reads the report whatever the exit status, and requires the same words.
