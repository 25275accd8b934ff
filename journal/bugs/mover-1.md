# mover 1: a payment that LND made was left behind, and paid again

Rank 1. Fixed.

**Found** by a tester, a model, on 0.7.0 with LND 0.21.2. After `import history`, LND's payments were deleted on SQLite, or numbered anew by its migration
to native SQL, or the history was another LND's. A later payment of 400,000 sat was not imported, and a payee was paid twice.

**Cause.** The cursor was LND's bare index, which LND gives out again.

**Fix.** The last imported payment is read again. Unless it still has its index and hash, all payments are read. The active adds each by its hash, so none
gets two entries. It keeps the hashes in memory during the move, and reads them from the history after a takeover, so nothing new is stored.
`import keys` refuses another node once there is history.

**Test.** `each_payment_of_lnd_is_remembered_once_as_paid`.

**Cost.** If `prove` is the first to notice, the second reading falls into the offline time. About 50 bytes of memory for each payment until the commit.
