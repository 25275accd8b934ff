# Defence on the outlook

With one of two sources away, the agreed tip stands still while deadlines go by the other's lead. Both were a bare height, and each caller picked one.
Closes were reviewed at the first, and a second pass planned claims for leads. It left out [the commitment itself](bugs/miner-4.md), pins and [fundings](bugs/sequel-3.md).

| Option | Outcome |
|---|---|
| Count a lead's funding as funded | Leaves pins and lateness on the agreed tip |
| Forward nothing over unconfirmed channels during a lead | Does nothing for HTLCs that are pending already |
| **A type for each tip. A close concludes from the agreed state, and defends on the outlook** | Chosen |

One thing stays beside the outlook: a commitment in a lead that is not proven gets its claims, which are not raised.

The adversary's seeds are replayed with a source stopped, in `crates/chain/tests/chain/outages.rs`. That found [one more loss](bugs/lead-undoes-its-own-claims.md).
A first version also went on claiming from an agreed close that the lead had undone. Each review then logged new claims, so it was taken out. Those that are logged are still sent.

The outlook is built anew for each use. That costs nothing without a lead, and a copy of the state and the wallet with one.
