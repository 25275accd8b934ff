# relic-2: one unreadable sector cost a copy's whole log

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** A recovery missed a penalty whose secret came long before that sector.

**Cause.** The log is copied before it is opened, and a read error ended that.

**Fix.** Such a page is copied as garbage, and the log is used up to it. An unreadable count of writes is ignored too.

**Test.** `a_page_that_cannot_be_read_costs_only_that_page`.
