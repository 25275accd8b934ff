# A crash could split a write-off of runs

Fixed before release.

**Found** by a model, by reading.

**Cause.** One record had the losses, with the line that makes the books add up, and the next had the runs' roots. A crash between them left that line with runs that
were not written off. If a copy then turned up, the books counted its sum twice.

**Fix.** `WriteOff::changes` gives all of it, and the node logs that as one record. No stored form changes.

**Test.** `folding::conversion_is_refused_for_a_small_disk_…` in the operator tests reads the log, and requires every loss in the record that has the roots. It was seen to fail.
