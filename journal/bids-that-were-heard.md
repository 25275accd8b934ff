# When a bid counts as left out

A claim with a deadline rises for each block that leaves it out. Any greater height was taken for such a block, so a bitcoind that
[caught up](bugs/sentry-1.md) or [forbade broadcasts](bugs/sequel-2.md) drove claims to half their stake.

| Option | Outcome |
|---|---|
| Log each bid under the best header | Rejected. One false header would keep a bid from ever rising, and it does nothing for a refusal |
| Raise only while a source is level | Not enough: a source that forbids broadcasts is level |
| Raise only what a mempool holds | Rejected. A bid that is below the minimum, or pinned, is in none, and must rise most of all |
| Log when a bid was heard | Needs a new format level, and a second record for each bid |
| **Note in memory when a source took the bid, or refused it for its fee or a rival** | Chosen |

The earliest source counts, so a liar can hold nothing back. It can make a bid rise at each true block, as every block did before.
A source dates the bid by its best header, so the blocks that it catches up on do not count. A first version ignored a source with over two headers
past its blocks, so as to rest nothing on them. That [was worse](bugs/lantern-2.md): a false header can only make its own source's word late, and ignoring it makes that word never come.

A successor does not know when a bid was heard. It sends that bid again, and once a source that has caught up hears it, counts from its logged height. That is one step too many at most.
The tower and `picket recover` log nothing before a broadcast, so they just keep the last bid that was heard.
