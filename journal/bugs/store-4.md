# store 4: `store init` on a wiped disk ends the wait for missing data

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed** as an active node with 0 of 5 confirmed invoices, with no override.

**Cause.** A disk that held only its founding was never counted as a loss, so that a new store could start.

**Fix.** Once any log has an entry of a leader's, each disk that has seen no election counts as a loss. The member that asks
judges that from the standings in the answers, so it holds for answers of 0.5.0 too. `confirm disk-not-restored` is refused on a
disk that holds only its founding.

**Test.** `founding_a_wiped_disk_does_not_hide_its_loss` in the simulation, and
`both_copies_of_a_write_are_emptied_or_founded_again` in the model, which fails with the switch `founding_hides_loss`. Half of the
simulation's wiped disks are now founded again. The script is right.

**Cost.** One more wait: a host that has seen no election since the founding, and a second that then loses its disk. That looks
just like the bug. The store waits for an `override`, which loses nothing there: the simulation gives it in that state alone, and
goes on checking every write. No format or message changes.

**Wrong guesses.** Judging by the last entry and not the term would also wait after power losses in the first election. The model
first lost a write when a disk that was half rebuilt lost power and a second was emptied; that is the stated limit of two disks
that go back unnoticed, so this search begins with both emptied.

That wait stopped 22 of 4,000 seeds of the store's simulation until it gave the override. Its first override was also given while the
best disk was out of reach, which lost a write in one seed of 40,000, as it may. With all three in reach, 40,000 seeds are clean.
