# edge 22: `ChannelAcceptor` fails open

Not a fault: it is LND's behaviour, and the manual's.

**Found** by a model that read the code and the journal.

**Evidence.** With no tool connected the settings alone decide, as the [reference](../../docs/reference/api.md#lnds-calls) of 0.5.0 says too. A takeover ends the tool's stream with an error, so it knows to call again.
Refusing every channel from then on would change what operators rely on, and needs a new stored setting. The settings hold at all times.

The ways in which a tool that *was* connected got bypassed or locked out were faults, and are fixed: [api 4](api-4.md), [api 5](api-5.md) and [parts 7](parts-7.md).

**Test.** `no_channel_passes_the_acceptor_after_a_takeover` is expected to fail.
