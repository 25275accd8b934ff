# Stored types, and how they grow

## The problem

Up to 0.6.0 the live structs were the stored ones, in postcard, by position. A review of the design found ten durable fields marked
`serde(skip)` that travelled by side paths: a bound logged as the acknowledgement of a channel that does not exist, policies rewound and
replayed, bytes behind the end of a record. A write-off was a sentence that was parsed back. Two comments called a new last field safe, which
would have misread every record. Only the whole-cluster fixtures would have noticed, and none of them had a doubt or a write-off.

## Golden bytes

| Option | Verdict |
|---|---|
| A value written out for each variant, with an exhaustive `match` | Not built. The router's items alone need about 120, and an enum that is nested in one can be forgotten |
| A schema from `serde-reflection` | Not tried. As remembered, it needs each nested enum named, and unique type names; many of ours are private, and `Change`, `Counters` and `Transaction` each name two types |
| A `Deserializer` that makes up the value that a type asks for | Built, as `lab/golden`. Serde tells it each enum's variants, so it finds new ones by itself |

The files were taken from the unchanged types of 0.6.0, and every line still holds after the split. All checks together take under 0.1 s.
Bytes alone miss a swap of two `bool`s, so the files list each struct's fields too. The price is that renaming a stored field needs `serde(rename)`.

They do not cover the JSON files. The fixtures do.

## Images

| Option | Verdict |
|---|---|
| A whole new struct for each version, as Eclair has | Not built. Each added field would copy a struct of 18 |
| Tags with lengths, as in protobuf or TLV | Not built. Lengths let a reader pass over what it does not know, which is never safe for a channel, and the level already ensures that it knows all |
| The base of 0.6.0, and a list of an enum's variants | Built. It costs a byte for an image and one for each field, and the golden test sees each new field |

`frozen!` declares a base and its conversions. It takes the live struct apart exhaustively, so a new live field does not compile until it is named.
Events and plain values got no twins: they are only ever data, the golden bytes hold them still, and a twin would copy each event on the hottest path.

The chain's image at level 2 also holds `revived` and `highest_undone`, which a cold start used to lose.

### Cost

A scratch test on the router's fixture, with two channels and two peers, ran the builds alternately five times on a machine with a load of about 60.
Each figure is the best of 300 rounds, in microseconds, for the best and the worst of the five runs. Levels 1 and 2 differ by less than the noise; this is level 1.

| | Live structs stored | Clone, then move into the twin | Copy from a reference (chosen) |
|---|---|---|---|
| Write a checkpoint, idle | 1.32 to 1.99 | 1.85 to 1.92 | 1.46 to 1.54 |
| The same with 20 payments pending | 5.48 to 6.77 | 6.26 to 6.42 | 5.27 to 5.63 |
| Load it, idle | 1.33 to 1.38 | 1.53 to 1.59 | 1.55 to 1.60 |
| Load it, with 20 | 9.9 to 11.9 | 10.2 to 10.4 | 10.2 to 10.7 |
| Apply the whole log of the 20 | 26.8 to 33.4 | 30.1 to 30.8 | 29.1 to 30.7 |

The last column also has `to_extend` in place of `to_io`, and inlined conversions. Reading stays dearer by about 0.1 µs for a channel or a payment,
in moves of large structs. That is 0.4 ms in a cold start with 4,000 channels. A takeover loads nothing. Building the live channel in its box gained nothing measurable.

A wrong turn: the first version of that test showed no gain from copying by reference. The fixture decodes each record that it logs, so it had mostly timed reading.

## The seams

**Keys.** The review suggested a stored `KeySource` on each channel. But standbys verify signatures with no state, and recovery has only `channels.json`, so both
would have needed it passed along. All secrets already came from `Keys::channel` and `Keys::node_secret`. What stood in the way of an import was that four parts
each built their own `Keys` from the seed. Now `Config::keys` is the one place, and imported keys can be a table inside `Keys`, by `ChannelKey`. No derivation changed.

**Features.** The shard's session has the peer's `init` features before it reestablishes any channel. The floating address already logged them for resumed sessions.

**Extras.** New forms of `Signed`, `Accepted` and `Settled` would have doubled the three hottest events. One event, `Extras`, comes ahead of the update in the same
record, so an HTLC without extras is logged as before. It must come first because `Accepted` reports a fulfilment at once. An outcome's extras stay with the kept outcome.

Keeping every odd field would let a peer store 64 KB with each HTLC. So only fields of a listed message, type and length are kept, and the node lists none yet.
The router passes a listed field on unchanged. A path key and attribution data must each be transformed at every hop, so whoever lists them must add that step.
[Blinded paths](blinded-paths.md) and [attribution](attribution.md) did, and the list went.

## The troubled fixture

A close is held back only if it is in the last batch before a cold start. An operator's close will not do, since its action is logged first. So a peer skips an HTLC id,
and the lab's relay catches the write that closes the channel. The first try killed the instances and then delivered the write, which was refused: the parent had released the lease, and so changed the head. Freezing them works.

Opening any fixture is a cold start, which puts every channel in doubt, so "it is still in doubt" would pass whatever was stored. A second test therefore starts only the
store, and reads the log. It also takes the doubted channel through level 2 and back, and requires the very bytes that 0.6.0 wrote.
