# A blank host counted as whole while the manifest was lost

Fixed before release.

**Found** by a model, which replaced a disk by the runbook after deleting the manifest on all hosts.

**Showed.** The new host had no run, and `picket status` said that it was safe to replace the next. Two more would have lost all that a copy of the manifest could have saved.

**Cause.** A lost file does not count as missing, and without the manifest a host knows of no other.

**Fix.** A host is whole only once it has counted the manifest's runs. So all three say to wait until it is put back or written off.

**Test.** `a_blank_host_is_not_whole_while_the_manifest_is_lost`, seen to fail.
