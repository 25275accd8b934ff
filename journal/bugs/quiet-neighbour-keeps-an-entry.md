# At the hosts' own addresses, one neighbour keeps an entry that has no way out

Rank 3. Open. It is what the fix of [courier 1](courier-1.md) leaves.

**Found** by a model that read that fix. It was shown in virtual time, and not on the real programs.

**Showed.** A host lost its way to the internet, and four of its five callers went dark. The fifth, inside the same cloud, went on answering. The host stayed an entry. Without that caller it withdrew.

**Cause.** At a fixed entry, any caller's answer excuses the host's failed tests, since [behind a proxy](porter-3.md) its callers are all sound. Dark connections count against a host only if most of its peers that can be dialled are dark.
So this takes callers that cannot be dialled, or neighbours with half of the capacity.

**Why it stays.** Those that cannot be dialled would gain nothing, as after [a one-way cut](one-way-cut-keeps-the-address.md): no reset can reach them, so they call again at their own timeout either way.
The others would gain a dial. No fix was tried for them, since a change of this rule has once broken another layout.

**Test.** `a_neighbour_that_answers_keeps_no_callers_at_an_own_address_with_no_way_out` is expected to fail.
