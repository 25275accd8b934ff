# A channel's fundings

Splicing replaces a channel's funding output, and for a while has several candidates. This prepares for it, and changes no behaviour and no stored byte.

## Problem

A review of 0.8.0's design counted 110 uses of `terms.funding` and `terms.capacity` in 59 files. Nothing showed which meant the opening's output and which the present one.
The channel's id was derived from the outpoint, and the peer's signatures belonged to the commitment.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Keep the first funding in `Terms`, and list later ones beside it | Every use would still compile, and be wrong after a splice |
| Move only the outpoint and the capacity | Each side names a funding key for a splice, which may be new. The key is also in the anchors and the announcement |
| A new stored layout | It needs a format level, for no gain yet. Errands carry terms between hosts of different releases, and `channels.json` has them too |
| **Split the live types, and join them to store them** | |

## Decision

| Type | Holds |
|---|---|
| `Terms` | The channel's id, its first capacity, the funder, the flags, and each side's limits and four basepoints |
| `Funding` | An outpoint, a capacity and the two funding keys. The API's model, an import and a recovery list each hold one beside their terms |
| `Channel::fundings` | Each funding with the peer's signatures on our commitment. The first is in force |
| `Keyring` | The keys for the commitments of one funding. Building, signing and verifying take the funding from it |
| `stored::Terms` | The old layout. `join` and `split` are the only code that knows it |

The fields left `Terms`, so the compiler found each use. Code that judges a close asks `Channel::funding_of` for the funding that it spends. All else asks `Channel::funding`.
The secrets are reached from the same places as before.

The cost is one allocation for each channel. Speed was not measured.

[Splicing](splicing.md) has since replaced the list with the funding in force and the candidates, and says what is left.
