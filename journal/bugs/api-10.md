# api 10: fields of LND's calls are silently ignored

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** `ForwardingHistory` ignored its filters, and `WalletBalance` and `SendCoins` their `min_confs`. `DecodePayReq` refused
LND's AMP and blinded invoices. A wrong smallest HTLC dropped a good largest one.

**Cause.** Our definitions had only the fields that some tool had needed, and protobuf drops the others without a word.

**Fix.** Every message of the 43 calls was compared with LND 0.21.2's by a script, and the handlers were read. Now honoured: the
two filters, `WalletBalance`'s `min_confs` and `account`, and `omit_hops`. Now refused: `min_confs` above 1 in spending,
`first_hop_custom_records`, `deadline_delta`, and `final_cltv_delta` beside an invoice. Any well-signed invoice is decoded. The
fields that have no effect, and those that answers lack, are listed in the API's reference.

**Test.** The four in `crates/api/tests/api/fields.rs`. The one for the filters replaces a test that was expected to fail.

**Cost.** A filtered history reads the whole period until its page is full.
