# What an operator chooses of openings and withdrawals

An operator who came from LND found `--close_address`, `--fee_rate_ppm`, `--remote_csv_delay`, `--utxo`, `--fundmax` and `--sweepall` refused. Labels reached
only the record of actions, and faraday exited at its start.

| Choice | Chosen | Left |
|---|---|---|
| First fees | In the channel's first record | Setting them after the opening: a takeover could come between, and the default would be honoured for ten minutes |
| Close address | BOLT 2's upfront script, which imported channels had already. The policy is asked at the opening, and again when the operator closes | A wish that is not sent to the peer, which a stolen host could change |
| Contest delay | The setting's own range, 144 to 2016. Under a policy never below the setting, whose lowering is a loosening | Never below the setting at all, which refuses LND's usual 144 to an operator who could just lower it |
| Chosen coins | All are spent, so a repeated request finds them gone | Choosing among them, as LND does for an opening |
| The most | The chain's thread finds what the reserve's own check would lack with no change, and leaves that. The amount then takes the usual path, with its checks | A second formula for the reserve |
| Labels | In the chain's state until no reorganisation can book the transaction again, and for good in the notes of its lines | A new entry of the history, which every host must fold alike. So a label cannot be changed later |
| `DeriveSharedKey` | Families from 10 on get keys that serve the node for nothing, so a policy need refuse only the node's key | LND's derivation, for which Picket has no root |

A channel's capacity must be known before the peer is asked, so `--fundmax` is sized first and signed later. If the reserve has grown between, the opening fails
and spends nothing.

A peer can still start the close of a channel whose address the policy has since disallowed. BOLT 2 leaves only that address, or force.

## What the first version got wrong

A model that had not written it tried it with LND, Core Lightning and ldk-node.

- A wallet could not be emptied 117 blocks after its last close, since the reserve counted a channel until it was forgotten, after 288. It now counts one until
  nothing is left to claim and that is 100 blocks deep.
- `--fundmax` offered a default LND more than 2^24 sat, which it refuses. The shard now cuts the channel once it knows the peer's features.
- The line of a close to an outside address did not name the address.

## faraday

Version 0.2.19 was built with the published `frdrpc` 1.0.2, since its module names a folder that it lacks. It started, and started again after a handover and under a
policy. `insights`, `revenue`, `outliers`, `threshold` and `audit` answered. `audit` logs that `chainrpc.ChainKit` is missing, and reads all transactions instead.
