# A new store waits for an override

Open by design. No write is lost.

**Found** by new seeds: 7021555 of `store`, and 8005344 and 8006372 of `store-of-five`.

**Trace.** A host loses power within milliseconds of the founding, before its disk has seen an election. The others run, and a minority of their disks then forget. The first host looks as if it had been wiped and
founded again, so a quorum seems lost, and the store waits.

**Why it must.** In another run that host took writes with the ones that forget, and was then wiped and founded again. `picket store init` writes the same bytes each time, so the two runs leave the same disks, and going on
loses a write in the second. A random mark in each founding would part them, but only if the others had logged it before the power failed, which is the very moment that they missed.

**The simulation was wrong.** `end_wait_of_new_store` plays the operator in this case, and knew such a disk by its term. But a floor can raise the term while the member still takes its disk for lost. It now notes
whether the disk had seen an election when that belief arose. The override must still lose nothing, and at most one seed in 50 may need it.

Seed 8001382 of `store-changing` showed the opposite mistake. That operator took a replaced machine's empty disk for a new store's, and its override gave up writes. It now acts only with the present machines.

**Tests.** `the_seeds_that_once_failed_pass`. `a_new_store_outlasts_one_wiped_disk_beside_one_that_was_never_written` is expected to fail.
