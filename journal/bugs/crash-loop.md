# An input that crashes one instance crashes each successor

Rank 2. Fixed for inputs that have a sender.

**Found** by a model's review of [crash 2](crash-2.md), where a stranger caused 136 crashes in a minute.

**Cause.** Every host runs the same code, and a new process knew nothing of why the last had ended.

**Fix.** A thread names whose input it handles, and the panic hook adds that to a local file. After two crashes the host
[does without that sender](../../docs/operating/runbooks.md#repeated-crashes) for a time. Peers without a channel count as one, since a new key is free.
A search of the graph or a conversion for REST that panics fails only its call. Catching a panic in a worker or the chain service was rejected, since
their memory is then half changed.

**Tests.** `lab/runner/tests/on_chain/crashes.rs` has a deliberate panic for each of the five kinds of sender.

**Cost.** Each host learns for itself, so up to six crashes come first, and up to three whenever the time runs out. An honest peer that passes on a fatal
onion is set aside for it.

**Left.** Nothing is set aside for a committed record, a block, a timer, mail between shards, an abort or a lack of memory.

A closed channel that is set aside gets no new claim. Making one is the very work that crashed, on the same input and in the same thread as all other claims, so to go on
would stop those too. What is logged for it still goes out, and it is tried again within 16 minutes. `known_bug_a_close_that_is_set_aside_gets_no_claim` is expected to fail.

Ending that needs a feature: a watchtower, whose other code could still punish, and for HTLCs a second implementation of their claims.
