# units 2: on testnet4 invoices are regtest's

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** The node and LND refused each other's invoices.

**Cause.** The library maps a network that it does not know to regtest.

**Fix.** One function names the currency, for signing and for reading.

**Test.** `an_invoice_on_testnet4_is_testnets` failed with the fix taken out. The script is right.

**Cost.** None.
