# At the hosts' own addresses, one neighbour keeps an entry that has no way out

Rank 3. Open. It is what the fix of [courier 1](courier-1.md) leaves.

**Found** by a model that read that fix. It was shown in virtual time, and not on the real programs.

**Showed.** A host lost its way to the internet. One caller, as from the same cloud, went on answering each second. The host stayed an entry. Without that caller it withdrew.

**Cause.** At a fixed entry, any caller's answer excuses the host's failed tests, since [behind a proxy](porter-3.md) its callers are all sound. Dark connections do not count against a fixed entry.

**Why it stays.** The node has one layout for a proxy and for the hosts' own addresses, and this is just what it sees behind a proxy, where withdrawing cuts sound callers. No fix was tried.
Callers that cannot be dialled would gain nothing, as after [a one-way cut](one-way-cut-keeps-the-address.md). The others would gain a dial, in place of the wait for a timeout.

**Test.** `a_neighbour_that_answers_keeps_no_callers_at_an_own_address_with_no_way_out` is expected to fail.
