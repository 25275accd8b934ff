# ops 2: one host with another cluster's data folder halts the healthy cluster

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** as a halt, "the store is behind or forked", that outlasted the foreign folder.

**Cause.** The instance never checked whose folder it had, and reported the mark in it.

**Fix.** Before it joins, an instance refuses a folder whose store, whose new file `node/cluster`, or failing that whose list of
channels is another's. It writes that file once the folder has its own store, or no mark.

**Test.** `another_clusters_folder_is_refused`, which calls the new check. Both cases of the script are right.

**Cost.** One new file, which 0.5.0 ignores. A `node` folder of 0.5.0 with no list of channels and no store beside it cannot be
told apart, and its mark is honoured.
