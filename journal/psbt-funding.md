# Funding by PSBT

**Problem.** An operator with 900 BTC had to move each channel's coins through the hot wallet. `lncli openchannel --psbt` and `bos open` failed.
An outside wallet holds the signed transaction, so the node can neither void it nor keep it back. These choices were reasoned from LND's and `bos`'s
source, and none was timed.

| Question | Options | Chosen |
|---|---|---|
| What is a batch? | LND's way: each channel is finalized alone, and the caller must order the calls. Or: all channels whose addresses the transaction pays | The second. The first finalize gets every commitment, and later ones are repeats. Holding each answer until all had been finalized would deadlock `bos`, which finalizes in series |
| Does an opening outlive a takeover? | Log the negotiation, or let it end | It ends: peers forget an unsigned channel with the connection |
| Is anything logged before signing? | Nothing, which was the first plan, or each address | Each address, for 2,016 blocks. Otherwise a successor takes a dead channel's output, brought in by `base_psbt`, for change, and burns it |
| Who says that an input is segwit? | The PSBT, or bitcoind | bitcoind. LND takes any input with a `witness_utxo` for segwit. `gettxout` is already on the whitelist |
| Who checks signatures? | `testmempoolaccept`, or miniscript's interpreter | The interpreter. It is already linked, gives each sighash type, and shows the signed transaction to nobody. It refuses scripts that are not miniscript |
| Is it an `Attempt`? | Yes, or a record of its own | Its own. An attempt with foreign coins counts as stranded, and is cancelled |
| When is an unconfirmed channel dropped? | After 2,016 blocks, as a peer's is, or only after a rival | After a rival. A late broadcast would otherwise fund a forgotten channel. The cost is that half a failed batch stays listed |

The record of actions would have shown the signed transaction to every reader, who could have broadcast it early. It now hides those fields.

**`bos open`** funds by PSBT even from the node's own wallet. A general signer would have needed stored leases, and a reserve check for transactions with foreign
inputs. So `FundPsbt` pays only waiting channels, keeps its draft in memory, and `FinalizePsbt` signs only that. When it is due, it becomes an ordinary attempt,
with its coins and the reserve checked again. The caller holds the signed transaction before the commitments exist, as LND's order of calls demands.
