# At the hosts' own addresses, one neighbour keeps an entry that has no way out

Rank 3. Fixed where the other callers show as dark, and otherwise open. It is what the fix of [courier 1](courier-1.md) left.

**Found** by a model that read that fix. It was shown in virtual time, and not on the real programs.

**Showed.** A host lost its way to the internet. One caller, as from the same cloud, went on answering each second. The host stayed an entry. Without that caller it withdrew.

**Cause.** At a fixed entry, any caller's answer excuses the host's failed tests, since [behind a proxy](porter-3.md) its callers are all sound. Dark connections did not count against a fixed entry.

**Wrong guess.** That the node cannot tell this from a host behind a proxy, where withdrawing cuts sound callers. By receipts it cannot. But here the other callers are dark.

**Fix.** Dark connections count against a fixed entry too, after 5.4 s, if another host reaches most peers and most of its callers are not sound. That also ends what [relay-3](relay-3.md) left.
Callers that cannot be dialled gain nothing, as after [a one-way cut](one-way-cut-keeps-the-address.md), so they alone move nothing.

**Tests.** `a_neighbour_that_answers_keeps_no_callers_at_an_own_address_with_no_way_out`, which was expected to fail and now also says which connections are dark,
and `a_fixed_entry_is_given_up_if_it_stays_dark_and_serves_no_callers`. Both are in virtual time.

**Still open.** A second reader noticed that the first test passes only since its input changed. The old input, with no dark connection, is a test again, and is expected to fail.
