# The signal of accountability

## The problem

Defences against jamming that go by reputation need each hop to tell the next that an HTLC is *accountable*. The node dropped that field, so every route through it lost the signal.

## What others do

The BOLTs at `1914628` do not have it. There are two forms, read in LND at `24e95194c` and Eclair at `2f91c40bd`.

| | LND, after bLIP 4 | Eclair, after a draft for BOLT 2 |
|---|---|---|
| Field of `update_add_htlc` | 106823, one byte: 7 if set | 1, empty |
| If it is not set | Sends 0 | Sends nothing |
| The payee's consent | None | Field 19 of each hop's payload, or 3 of its blinded data |
| Set without that | | Fails the HTLC |

## Options

All by argument.

| Option | Verdict |
|---|---|
| Translate between the forms | Eclair would fail LND's payments, whose onions lack the consent |
| Copy field 1 without looking | Any peer could have the next node fail a payment that the node had passed on |
| Fail it without consent, as Eclair does | That rule is a draft's, and such a payment succeeds today |
| Send LND's 0 | LND reads no field as 0. Each forward would log two more events, and own payments would have to send it too |
| Offer LND's feature bit 261 | It only counts who takes part, and would make the node's features 33 bytes long |
| **Pass on each form that is set, as itself, and the draft's only with consent** | Chosen |

The incoming field is logged with its HTLC, since a successor may be the one that forwards it. That is a new `Carrier`, so it takes level 4. An HTLC without the signal costs nothing.

The signal changes no verdict of [admission](admission.md). It was tested in the router with the bytes of both forms, and not against either program.
