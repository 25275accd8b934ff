# Daily control

## Policy updates

An update took 75 ms at 4,000 channels, because each change dropped the API's view of the channels, and the next call read them all
again. Tools go channel by channel and read in between: charge-lnd makes 9,000 calls for one pass.

| Option | Verdict |
|---|---|
| Look the one channel up in its shard | Cures the update, but not the `GetChanInfo` after it, which must show the change |
| Keep the old view for its second | A caller would not read its own change |
| **Amend the view with what the shard answers** | Chosen. The view is still read afresh each second |

An answer also waited for two commits in a row: the change's own, and an empty record to prove it the latest. The change's own
record proves that too, so a turn that sets a policy always logs one, and the answer waits for that alone.

| A read and an update of each of 4,000 channels, through a standby | Seconds |
|---|---|
| 0.4.0, at 75 ms an update | About 300, by arithmetic |
| `full_size/policy_pass.rs`, on an idle machine | 13.2 |
| The same, on a machine with other work | 16.7 and 25.4 |
| charge-lnd on that machine, before and after the single commit | 41 to 51; 36 |

**That misses the 10 s that we wanted.** A tool that waits for each answer pays one commit and two hops through the standby for each channel. charge-lnd's reads alone took 14 s
on the busy machine. `picket fees --all`, or LND's `global`, is one call.

A request with an inbound fee used to be refused whole, so a tool that always sends one could set no fee. Now the rest is applied, and
the part that was not is reported. The version that tools see is 0.17.5, the last before inbound fees, so that most never send one.

## Several channels in one transaction

The transaction must not go out until every peer has signed a commitment, or a peer that has not could hold that output for ever.

| Option | Verdict |
|---|---|
| Log the batch's members | A new record, and a new part of each checkpoint |
| **Read them from the transaction** | Chosen. Each script-hash output is a channel, and the transaction is due when a watched channel matches each. Nothing new is stored |

When a peer drops out, the instance that saw it knows that the transaction never left, and drops the other channels at once. A successor that finds
a batch incomplete frees its coins, but leaves those channels to the usual 2,016 blocks. From an old store, a batch that did go out would
look the same, and forgetting its channels would lose them.

## Raising a fee

Replacing a funding transaction would change the channel's id, and replacing a withdrawal could pay it twice. So a bump is a child, built by
the code that raises slow payments by itself, with the operator's rate in place of the estimate. The child is logged with its bid, so
later rounds start from it.

## A tool that accepts channels

The shard checks the offer and makes its acceptance as usual, and only holds that message. So the limits on openings, and their end with
the connection, need no second copy. The API polls for held offers, and screening lapses 3 s after the last poll, so no failure of
the tool or its host can leave the node refusing every channel.
