# Open bugs

Every bug that is still open, by what it does, with a link to its cause. The manual's
[known issues](../../docs/known-issues.md) have those that can lose money or give a wrong answer, and the main ones that an
operator can act on. Testers, which were models, found them.

## Alarms that are not cleared

The one check of 0.9.0 on separate machines raised these. Each stays open until a valid run there passes.

| What happened | What is known |
|---|---|
| [1,810 ACKs seemed ahead of the log](noted-1.md) | The lab could raise that falsely, and is mended |
| [Peers got 79 stale `channel_reestablish`](noted-2.md) | A queue can cause that. The check now dates them where they left |
| [A superseded instance seemed to speak, and two signatures came with no quorum](noted-3.md) | The same |
| [One cheat of 34 went unpunished](noted-4.md) | Untraced. Its secret may never have arrived |

The checks have gaps too:

| What happens | What is known |
|---|---|
| [`make check-all` fails](noted-30.md), by a takeover with no cause | Probably the verdict's fault. Untraced |
| [The check can still raise a false alarm](brook-6.md) for signatures with no quorum | It allows 2 s, and slow commits can stretch the lease to 5 s |
| [The streams' model lacks the latest changes](stream-model-is-behind.md) to withdrawal and trials | Only the transport's tests cover them |

## Money or a write can be lost

The bounds are for a channel of 25,000,000 sat on the default settings.
[Known attacks](../../docs/internals/attacks.md#what-stays-open) explains them, and lists the risks that every Lightning node runs.

**A whole channel is at risk** if old state acts, the seed is stolen, or nobody watches the chain:

| What happens | What to do |
|---|---|
| [A committed write is lost](core-19.md) if two of three disks are rolled back unnoticed, or three of five, or if a `store confirm` is false | Never restore a host's data. Confirm only what you know |
| [A host that is reverted to a snapshot of its memory](restored-machine-keeps-its-memory.md) can lose a write too, if no member in its reach has run and heard it since. A generation id then reveals the revert, but not at once | Never revert a host. Give virtual machines [a generation id, and a kernel that reads it](../../docs/operating/install.md#virtual-machines-and-containers) |
| [A receipt of `picket stop` vouches for old disks](../planned-stop.md) if it was copied, or kept while the node ran | Never copy the receipt. If unsure, use `picket start --receipt-lost` |
| [A stream can reuse a nonce](../../docs/internals/streams.md#limits) after a restore that goes unnoticed, or with a peer that has no TCP timestamps and whose ACK is very late | Never restore a host |
| [Former members run again](former-members-run-again.md) as a cluster of their own. All of them must start, out of reach of the present ones, with no file that knows of the change | Erase a replaced machine's `/etc/picket`, and restore no machine. If it happens, [put the newest data back](../../docs/operating/runbooks.md#put-the-newest-data-back) |
| [A copy of LND is started after the move](listed-40.md) | Destroy every copy and backup of its channels |
| [Whoever controls one host has the seed](edge-21.md), even a sealed one. There is no remote signer | Guard each host as you would the funds |
| [Whoever controls a tower](../../docs/operating/towers.md) can empty the channels of a peer that helps | Guard each tower as a host, and seal it |
| A tower misses a cheat, because [it calls a remote bitcoind by plain HTTP](tower-takes-plain-rpc.md), which mainnet does not refuse there, or [one source serves it a longer false chain](lantern-5.md), which on mainnet takes real work | Give it bitcoinds on its own machine, or `https://` |
| [The cluster is offline](listed-19.md), or [an attacker surrounds all its chain sources](listed-18.md), for a whole contest delay, with no tower. Even with one, a shorter time can lose the pending HTLCs, and the states revoked in the last 0.2 s before all hosts failed go unpunished | Add a [tower](../../docs/operating/towers.md), act on the alerts, and use sources on different networks |
| An admin token is stolen, and the node has no spending policy, or one with no key whose alert nobody acts on within the delay | [Set a policy](../../docs/operating/spending-policy.md) |

**These losses have a bound:**

| What happens | Bound | What to do |
|---|---|---|
| [A trusted peer takes back the funding of a zero-conf channel](listed-11.md). If no bitcoind had that funding, the node stops using the channel only after 72 blocks, and it stays pending for good | `channels.max_zero_conf_sat`. By default no peer is trusted | [Trust few peers](../../docs/operating/channels-and-wallet.md#zero-conf-channels) |
| [An admin token is stolen under a spending policy](stolen-token.md). It can also close every channel, lock the wallet in channels with its own node, forward for nothing, divert or cancel incoming payments, and sign messages. With no key it can vouch for a channel in doubt, and remove a tower | The limit for each 144 blocks, the fees of those closes, the income, and for each new channel the bounds in this table | [Rotate the token](../../docs/operating/spending-policy.md#if-a-token-is-stolen) |
| [An outside wallet broadcasts a funding](funding-broadcast-too-early.md), and the opening ends before `picket fund` and before that confirms | What it paid to that channel | [Never let that wallet broadcast](../../docs/operating/cold-storage.md#fund-channels-by-psbt) |
| [An absent peer's HTLCs expire unclaimed](edge-3.md) while its channel is in doubt, as after most machines lost power together. That peer can also [claim a forward too late](edge-4.md) for the node to collect it | That channel's pending HTLCs | Reach the peer, or [vouch for the channel](../../docs/operating/runbooks.md#a-channel-in-doubt). Run arbiters, and use [`picket stop`](../../docs/operating/runbooks.md#stop-all-hosts) for planned work |
| [A peer fills a channel's slots in a fee spike](edge-1.md), so that closing it costs more than its HTLCs are worth | At 100 sat/vB, 1,100,000 sat of fees or 1,500,000 of HTLCs. With 483 slots, as old or imported channels may have, 4,200,000 or 5,600,000 | Lower `channels.max_htlcs` for new channels, and reopen those with many slots |
| [HTLCs are too small to claim](edge-2.md) in a fee spike that lasts until they expire | Each way, 1,110,000 sat at 100 sat/vB and 4,440,000 at 400. From 60 channels on, the average is at most 250,000 and 1,000,000. Past 400 sat/vB, only the slots limit it | Set [`channels.max_unclaimable_sat`](../../docs/internals/channels.md#htlcs-that-could-not-be-claimed). A low value also fails honest payments |
| [The wallet cannot pay for a claim](edge-5.md) | 62,500 sat each way, and on a test network 1,000,000 more for the node. If a spike past 200 sat/vB leaves the wallet short, all that was pending | [Deposit](../../docs/operating/channels-and-wallet.md#fund-the-wallet) before the HTLCs expire, and keep more than the reserve |
| [The reserve waits in change that others pin](joiner-2.md): the peers of a batch, or from Bitcoin Core 31 any payee | Pending HTLCs, in a fee spike | Keep a confirmed coin |
| [Small HTLCs wait behind a stuck payment with very many outputs](../one-cover.md), whose change is the reserve | Less than the cost of raising that payment | The same |
| [A forced close gives pending dust to miners](dust-on-a-forced-close.md) | 50,000 sat | Lower `channels.max_dust_sat`, which also lets less dust through |
| From Bitcoin Core 31, [a peer keeps a commitment from confirming](full-cluster.md) while fees are high, by filling its mempool cluster | That channel's pending HTLCs | Keep the wallet funded, which lowers the risk but does not end it |
| Up to Bitcoin Core 30, [a peer pins a splice](pinned-splice.md) that you have ordered or allowed, while fees are high | 1,250,000 sat of HTLCs each way | Give your splices a fee that confirms soon |
| [A restored store lacks a splice](store-lacks-a-splice.md), or [a reorganisation undoes a locked one](noted-24.md) for good, and the peer does not close | That channel's HTLCs, and in the first case its penalties | Have the peer close a channel that the alert names. Raise `channels.confirmations` |
| [A claim pays one bitcoind's wrong estimate](lone-estimate-burns-a-claim.md) near its deadline, although another denies it. With three, only in its last 4 blocks. A node's only estimate is paid once a block has left the claim out | 200 sat/vB, unless blocks leave the claim out | Act on the alert for that estimate |
| [A restored store lacks a channel that was opened after its copy](relic-3.md). It raises no alert unless `channels.json` is newer | Its HTLCs. With no list that has it, our balance too | Never restore a store. [Give the hosts your newest list](../../docs/operating/runbooks.md#a-channel-that-the-store-lacks) |
| [A closed channel that keeps crashing the node](crash-loop.md) gets no new claim while it is set aside. No input is known to do that | That channel's pending HTLCs and penalties | Act on the alert |
| [Recovery from a total loss gives up](edge-18.md) the HTLCs and penalties that no backup knows of | Those HTLCs and penalties | [Back up](../../docs/operating/install.md#back-up) one host's data often |
| [`picket recover` misses a running node that answers at no address in the folder that you give it](salvage-2.md), neither a host's nor the peers', and has its peers close | The cost of a forced close, for each channel | Make sure that the node is off before you recover |
| [An interceptor's settlement is lost](route-2.md) if the tip is stale from the answer until 18 blocks before the expiry. That also takes a takeover, a reorganisation, a source over 12 blocks ahead, or an answer over 120 s after the question | What the tool paid out | Give the node several bitcoinds |
| [An interceptor is asked about one HTLC under two circuit keys](graft-11.md), if a splice locks before it is asked again | What a tool pays out twice | Pay out once for each payment hash |
| Below format level 4, [a successor does not know of an interceptor](../required-tools.md) until it calls again, and new forwards pass | What the tool would have refused | Finish the upgrade, or set `--needs-interceptor` |
| [A held payment cannot be settled](held-payments.md) while its absent payer's channel is in doubt | What its swap paid out | Act on the alert for a channel in doubt |
| [A restored store knows no payment that began after its copy was made](stale-2.md), such as the repeat of a failed one. It also cancels a held invoice that was settled since | That payment, if you repeat it | After a restore, ask the payee first |
| [A moved channel's peer can give our balance to miners](listed-28.md) if LND ran with `db.no-rev-log-amt-data` | The fee and dust of one old commitment, less what the peer owns | Close by agreement a channel that once had a very high fee |
| [Behind an HTTP/2 proxy, a call can start after its caller gave up](edge-24.md) | That payment or withdrawal, if you repeat it | Call the hosts directly, or through a TCP proxy |
| [An invoice is paid twice](packs-5.md) after every record of that payment was written off. It must have been dated over a day ahead, and paid by `SendToRoute` or an old release | That payment | Check such an invoice with its payee first |
| [A write-off keeps damage next to the gap](crews-1.md), in history from format level 1 for which no host has a hash | One more segment of history | Put back every copy that you have before a write-off |
| [A peer that funded a channel under release 0.3.0 or earlier](edge-6.md) can give our balance to miners | The most that it ever owned there, less what it owns now | Close by agreement the channels that `picket upgrade check --migrated-at HEIGHT` lists. The height is the chain's when the cluster left that release |
| [A force close that release 0.5.0 had in doubt is held back](packs-4.md) after the upgrade | That channel's pending HTLCs | Let it confirm first, or [vouch for it](../../docs/operating/runbooks.md#a-channel-in-doubt) |
| [Preimages come one by one in the last two blocks before their HTLCs expire](../standing-batches.md), after our own forced close, and the wallet has no spare coin. Each replaces the claim | 1 sat/vB more for each, up to 200, and three quarters of the HTLCs | Keep several coins in the wallet |
| [A channel that a coinbase funded was closed under 0.8.0](upstream-1.md), which never saw it open | What its peer pushed to us | Sweep it with `picket recover` if you retire the node |
| On a test network with two chain sources, [one denies the other's blocks](liar.md). Claims on a close in those go out, but are not raised. No HTLC times out, and a cheat's HTLC transactions are not punished | That channel's HTLCs and penalties, until both agree | Use three sources |
| [A lone chain source lies](liar.md), or most of several do. [One bitcoind under several names](mainnet-on-one-source.md) counts as several, for mainnet's guard too. After 288 false blocks, the channels and coins that those have spent are forgotten | The channels and the wallet | Use three sources that different parties run |
| [A peer pins a claim in mempools that our sources do not see](listed-18.md), or pays to replace it before every block | That HTLC | Use sources on different networks |
| [A hop that has seen an invoice with no amount keeps its payment](edge-23.md) | That payment | Give invoices an amount |

## A healthy channel is closed by force, or stalls

The rows about our fee rate need a channel that we funded.

| What happens | When | What to do |
|---|---|---|
| LND closes a drained channel, or Core Lightning stalls it until its HTLCs expire | A burst of the peer's HTLCs crosses [our fee update in a spike](plugs-6.md), or [any update of ours](resume-4.md) on a very small channel | Keep some balance on our side. Fund at least 43,000 sat, or 258,000 with 30 slots, or 4,200,000 with 483 slots |
| [ldk-node closes as fees jump](locks-1.md) | We raise the fee rate before it has seen the jump. From 2 to 30 sat/vB, that takes 34 pending HTLCs, or fewer with dust | Reopen the channel. Fewer slots make it rarer |
| [ldk-node closes as our fee rate doubles](lines-2.md) | `channels.max_dust_sat` is raised, and over 27,500 sat of dust is pending | Keep the default |
| [A peer refuses our fee rate or HTLC](edge-15.md), and closes or stalls | A rise that was signed in a spike reaches Eclair after it, Core Lightning's mempool takes no commitment at our rate, or LND's limit on dust and fee is passed. Known only from reading | Reopen the channel if it closed |
| LDK closes over a fee update while dust is pending | It [allows less dust than ldk-node](plugs-1.md) | Set `channels.max_dust_sat` under the peer's limit |
| [A splice never confirms](noted-14.md), which limits the channel's HTLCs and blocks a close by agreement | One of its coins was spent elsewhere. Any channel | [Replace it](../../docs/operating/splicing.md), or close by force |
| A close by agreement [stalls](edge-15.md), or [LDK answers it with a forced one](links-4.md) | The peer lacks `option_simple_close`, and wants a fee above both twice our estimate and the cost of a forced close | Wait for the estimates to meet, or run `picket close CHANNEL --force` |
| [LDK rejects our closing signature](ports-2.md), and closes by force | Its balance is exactly 354 sat | Change its balance before you close |
| [A splice with Core Lightning 26.12.1](core-lightning-restarts-in-a-splice.md) stays `awaiting-peer` or `confirming`, or that peer closes by force | It restarted, or lost the connection, while the splice was being signed. Any channel | Close by force, and reopen |
| [Core Lightning 26.12.1 closes over our late refusal of a splice](joiner-1.md) | It adds a coin that most sources lack for 30 s, as when [a block is that late](usher-3.md), or the finished transaction or an address is refused | Keep the sources level, and disallow no address during a splice. Reopen |
| [Our own hang-up ruins a splice with Core Lightning](graft-12.md) | Another channel with that peer was just spliced, and its operator takes over a minute to sign | Splice one channel with a peer at a time |
| [A channel whose close a reorganisation undid stays unspent](closer-2.md) | That close does not relay, and no HTLC is pending | Ask the peer to close again |
| [Core Lightning stalls a channel that it funded](hops-5.md) | It has more than its default 30 slots, and changes the fee rate with over 50,000 sat of dust pending | Ask its operator to keep the default |
| [LND 0.21.2 stops a channel for good](lnd-breaks-its-link-over-hold-invoices.md), and logs "No HTLC with ID" | It settles hold invoices out of order across a reconnection, which a takeover can cause | Close by force, and reopen. Restarting LND does not help |
| [LND 0.21.2 hangs, and takes no connection](lnd-hangs-when-a-close-resumes.md) | It reconnects, as at a takeover, in the middle of a close by agreement that began seconds after the channel confirmed | Ask its operator to restart it. The close then goes on |
| [LND never signs back, and a close by agreement stalls](teller-6.md) | It reconnected while a channel confirmed, and our first update follows `channel_ready` at once. That is so for an HTLC, and for a fee update when both are sent again | Send a payment over the channel before you close it. Once the close has begun, force it |
| A channel stays `inactive`, and its HTLCs end on chain | The peer [keeps breaking the protocol](peers-3.md), or [has dropped the channel](resume-1.md) | Tell its operator. The peer's other channels go on |

## The node is offline, and waits for you

| What happens | What to do |
|---|---|
| [The store waits although a quorum is up](core-9.md), after two failures, or three with arbiters | Bring the missing machine back, or [confirm the fact](../../docs/operating/runbooks.md#confirm-a-fact) that `picket store status` names |
| [`picket start` waits for a machine that cannot start](curator-5.md), as with a full disk, after all were shut down | Mend it first if `picket stop` names it. Otherwise, the same |
| [It still waits](store-5.md) after two machines started with empty data folders, and the data then came back | Restart `picket-store` on those machines. Never do so with a backup |
| [A new store waits](new-store-waits-for-an-override.md) if one host loses power before anything is written to it, and other disks are then lost. It was seen only in simulation | [Confirm the fact](../../docs/operating/runbooks.md#confirm-a-fact) that `picket store status` names, if you know it to be true |
| [`picket members` is refused for lack of a quorum](listed-3.md) | First [rebuild the lost machines](../../docs/operating/members.md#rebuild-a-machine-without-a-quorum) |
| [A further failure stops the store](listed-3.md) while a sound host of three is replaced, until the new one has caught up | Bring that machine back. Add arbiters first to keep a margin |
| [A machine that was rebuilt without a quorum shares the old one's standing](units-4.md) | Wipe the old one, or replace the new one once the store runs |
| [A leader that hears two hosts keeps the store's lead](ledger-2.md), although only the third has a working instance. That takes three faults | Mend a link, or start an instance on one of the two |
| [The store fills while two hosts are away](listed-2.md) and both arbiters' disks are full | Bring a host back, or give the arbiters room |
| [A small store is full](disks-2.md) after several takeovers in quick succession | [Raise `store.quota_mb`](../../docs/operating/runbooks.md#a-full-store) |
| [A host's disk fills](noted-19.md) by default, and the node then refuses payments | [Archive the history](../../docs/operating/accounting.md#archive-old-forwards) |
| [A pod waits for its volume](tenant-3.md) after it got a new, empty one | Delete the file that its log names |
| [No host reads the chain](tenant-6.md) through a proxy whose self-signed certificate says `CA:TRUE` | Make it with `basicConstraints=CA:FALSE` |
| [A store folder is set aside as damaged](tools-6.md) after you copied it over one that had run further, or if 0.7.0 wrote the copy | Move the old folder away, and copy again |
| [A service waits for its volume](surveyor-2.md) after a bound folder or a subvolume has replaced a whole one | Delete the file that its log names |
| [A damaged member is not rebuilt](executor-1.md) if `store/raft` is a mount of its own. The others go on | Move its files away. Mount volumes at `data_dir` or `store` instead |
| [Next to nothing settles](stack-2.md) while every disk takes 3 s to sync | Mend or replace the disks |

## Forwarding is slow to resume

Each case that passes 10 s breaks [the promise](../../docs/promises.md#5-forwarding-resumes-within-10-seconds).

| When | Seen | What to do |
|---|---|---|
| [Hosts lose power on very slow disks](core-2.md) | 11 to 20 s, and once 35 s with a starved lab | Use faster disks |
| [The active is lost while syncs take over 300 ms](core-7.md) | In simulation, with no backlog: 8 to 10.5 s at 600 ms, and 13 to 18 s at 1 s | The same |
| [More faults come before the node has caught up](core-3.md) | Up to 19 s, and [more on a busy machine](../../docs/internals/check.md#results) | Wait, and restart nothing |
| [All hosts start with a wallet that has used very many addresses](addresses-slow-a-takeover.md) | 4.4 s more for each 50,000 | Keep a standby running |
| [A takeover comes in overload](core-5.md) | On two cores, 5 s at 4,000 payments a second, and over 30 s at 10,000 | Add cores, and fund the wallet as `picket wallet peak` says |
| [Takeovers come at 2,000 payments a second](noted-9.md) | 138 and 189 payments waited over 10 s | Nothing is known to help |
| At that rate, [the machine loses 8% of its time](noted-8.md) | 23,068 payments were refused, and 85,284 waited over 10 s | Give the hosts cores of their own, and fund the wallet well |
| [A routed cluster carries 4,800 payments a second](surge-5.md) | It collapsed with no fault. Untraced | Stay well below that |
| [13,000 wallets come and go](crowd-1.md) | One payment failed, and three or four waited over 10 s. It may be the lab's | Report it |
| [A full channel's line has many small HTLCs](torrent-3.md), or sixteen lines are full | Its payers' other small HTLCs wait, or all that need cover | Keep more than the reserve |
| [The active ends under a reader's flood](noted-12.md) | Once, with no log. A takeover follows | Report it, with the log |
| [A host is lost while another catches up over a slow link](forge-1.md) | 8.4 s at 50 Mbit/s and 4,000 channels | Add arbiters, or use faster links |
| [A peer whose connection was reset cannot be dialled](core-15.md). A takeover resets busy connections below format level 4, and [few others](../../docs/internals/streams.md#limits) | 15 to 90 s, or until that peer calls. ldk-node had not called after 5 minutes | Wait, or run `picket connect` if you know its address |
| [The network takes 8 s to move the routed address](../zones.md) | 10 to 13 s for 99% of channels | Use a quicker way to move it, or [anycast](../../docs/operating/cloud.md#anycast) |
| [The routed address never moves](noted-7.md), and a peer refuses a second connection or cannot be dialled | Until that peer's own timeout, or until the address is back. The median payment waited 24 to 31 s | Announce [the hosts' own addresses](../../docs/operating/cloud.md#while-the-address-is-stuck) too |
| [A peer misses an ACK as a routed address goes dark](ack-lost-in-the-dark.md), and the network reorders our packets after the move. Known only from reading | Up to twice the time of the move, for that peer | The same |
| [A peer had entered at a lost host](listed-8.md), through a proxy or that host's own address. A host whose whole `picket-node` is killed counts as lost | Up to 71 s, or until that peer calls | Use a [routed address](../../docs/operating/cloud.md) |
| [Such a loss ends more than a third of the connections](zone-loss-limits.md), after an earlier loss or if peers called a busy node at the hosts' own addresses | About half. Both workloads with two losses miss their limit of 40% | The same |
| [A routed or anycast address serves no peer, though its relays answer](../trial-of-the-address.md) | 8 to 15 s for the peers that can be dialled: gateway [2](gateway-2.md), [4](gateway-4.md), [6](gateway-6.md) and [8](gateway-8.md) | Mend what `PicketEntryDark` reports |
| [The routed address stays at a host with a wrong MTU](gateway-15.md) | 41 s or more, in one run of 14 on 0.9.0. Untraced | Run `picket entry move` |
| [The move of the routed address fails at one host](silent-move.md) | 20 s more for a peer that cannot be dialled or refuses a second connection, and up to 10 s in all for the others | Mend the mover. `picket entry check` finds it |
| [The cloud carries out a move that was called off](auditor-2.md), after the old host has proved its translated address again | Not measured | Run `picket entry move` |
| [The last host gets a translated address](relay-8.md), no connection has survived, and no channel peer calls | 60 s, for the node's own payments | Keep a second host running |
| [A translated address is moved where no knock passes](auditor-3.md), and the node sends before a peer has proved that | 5 to 30 s on a busy machine | Let the knocks through. `picket entry check` shows whether they pass |
| [The cluster has no floating address](edge-12.md), and no cloud layout | About a minute with LND | Set up [one](../../docs/operating/floating-address.md) |
| [A peer is connected over IPv6](../ipv6.md), and the cluster has no `entry.address_v6`. A takeover ends that connection | If it refuses a second one after a host's loss, until its own timeout | Set [that address](../../docs/operating/cloud.md#ipv6). Only a routed or anycast entry without translation can have it |
| [The network does not send `entry.address_v6` where it sends the IPv4 address](../ipv6.md). Nothing tests that | Until it does, for peers that have only IPv6 | Call that address from outside after each `picket entry move` |
| [The uplink loses only the address family of the smaller peers](audit-1.md), such as IPv6. After it returns, those peers wait for TCP to try again | Not measured | Wait |
| [An LND peer with many unused channels reconnects](edge-11.md) | 10 to 15 s with 250 channels, and 133 s with 1,000 | Send one payment over each channel |
| [A quorum needs a member that still has a disk of 0.5.0](vault-2.md), and is far behind | 8 to 12 s on a slow disk | Let each member catch up before you upgrade it |
| [An active that has the routed address and loses packets to the cluster](../one-judge.md#results) is left within a second | 1.4 to 2.9 s for 99% of channels, and about 4.5 s on a crowded machine | Mend the link |
| [An active whose link is too thin for its load](votes-4.md) is replaced, but forwarding can stop for 10 s, or for over 20 s if another host had that fault within ten minutes | Stop that host, and mend the link |

## The wrong host is active

Each of these [cannot be told](../../docs/internals/giving-way.md#what-no-judge-can-tell) from cases in which nothing may move.

| What happens | What to do |
|---|---|
| [One of two peers moves the routed address](ferry-2.md), and has it reported dark | Have that peer take the address again |
| [Firewall rules for two peers withdraw all streams](ferry-1.md) for ten minutes, at a floating address | Ban peers elsewhere than in the active's output |
| [A loss of 7% that all hosts share moves the routed address](gateway-14.md) now and then | Mend the network |
| [An active that is cut off from some peers stays active](fence-3.md). That is so for one peer, for under a tenth of them, and for under half within an hour of a handover for a fault | `picket handover` |
| [At the hosts' own addresses, a host that cannot send stays an entry](one-way-cut-keeps-the-address.md) if no peer has an IP address | Stop that host |
| [One neighbour that answers keeps such a host an entry](quiet-neighbour-keeps-an-entry.md) if none of its other connections shows as dark | Stop that host |
| [An outage of the whole site causes a handover](shared-outage-moves-the-lease.md) after a few seconds, if no peer has an IP address. Below format level 4, that can end connections | Wait for those peers to call again |
| [A faulty active stays for 1 to 16 minutes](votes-1.md) if its fault comes in its first seconds, after two or more handovers in a row. With a floating address or an `[entry]` at level 4, that begins at 5 s | `picket handover` |
| [The address leaves a sound host](../asking-early.md) that stalls for 0.1 s. That costs one move | Nothing |
| [A host that loses some of its packets to peers](noted-10.md) stays the entry behind a proxy and at the hosts' own addresses, or if no peer has an IP address | Stop that host |
| [A path that drops large packets](large-packets-lost.md) for under half of the capacity is not worked round for a peer that cannot be dialled: over IPv6, if it gets no ICMP, or with neither a floating address nor an `[entry]` | Test each host with `ping -M do -s 1472 PEER`. Run `picket handover` or `picket entry move` |
| [A takeover has no visible cause](core-4.md), because the machine stalled | If it recurs, raise `lease.length_ms`, which delays real takeovers by as much |
| [A former active's last packets arrive just after the takeover](packet-waits-in-a-shaper.md) if its interface has a traffic shaper. They had all committed | Keep a shaper's queue short |
| [A former active dials peers and resends](core-14.md) after a pause that the hypervisor hid from its clock. That breaks connections, but loses no money | Do not pause a host with its clock stopped |

## A payment or an opening fails

| What happens | What to do |
|---|---|
| [A forward fails after 10 s without room](core-8.md) on its channel. [A ring of nodes](mints-1.md) that all send one way can stall for that long | `picket failures --summary` shows where. The payer can try another route |
| [A burst of dust for one channel takes all the room for dust](dust-crowds-out-dust.md) on the channel that it came by, for 10 s | The payer can try again |
| [A few payments of healthy peers failed](listed-6.md) under 0.7.0 on a busy machine, in a large backlog or beside changes of members. The cause is unknown, and smaller runs did not show it | Report what `picket failures --summary` shows. The payer can try again |
| [A forward waits until it nearly expires](closed-sibling-holds-forwards.md), because a channel with its next peer is in doubt, or closed from a state that the store has lost | Reach that peer. Nothing else is safe |
| [A forward that waits for a channel fails](closing-channel-has-no-stand-in.md) as that begins to close, although another with its peer is open | The payer can try again |
| [After a doubt, nothing takes up a payment's search](watchman-2.md). If a part fails, the payment hangs for two minutes, and fails | Repeat it once it has failed |
| [During a splice out, a payment of too much locks what is left](sequel-8.md) for three minutes | Pay no more than the splice leaves |
| [`picket fund` refuses a PSBT of version 2](herald-9.md), which Bitcoin Core 32 makes | Give that wallet `psbt_version=0`, or pass the raw transaction |
| [LND's blinded payments fail](listed-15.md) where we are the first hop of the path, if the incoming channel has an inbound discount | Remove the discount on that channel |
| Below format level 4, [a payer can fail its own payment at a handover](renewal-fails-payments.md), as in a rolling upgrade | The payer can try again |
| [A splice with Core Lightning fails on a busy channel](../../docs/internals/splicing.md#core-lightning), and it fails its own payments of those seconds | Repeat yours. If its command hangs, it must be restarted |
| A peer cannot splice funds in while a `ChannelAcceptor` is required | It can open another channel |
| [A channel that is offered during a takeover is refused](opening-meets-a-takeover.md) | Offer it again |
| A request for an offer's invoice times out if a takeover loses its onion message | The payer asks again |
| A peer's HTLCs are delayed while it sends over 2 MiB a second of onion messages. No metric counts those | Tell its operator |
| [A channel stays `opening`](teller-2.md) with Core Lightning or LDK, if an outside wallet's funding confirmed before `picket fund` | `picket close --force` returns its coins |
| [Core Lightning's public zero-conf channel cannot be paid](route-7.md) from its first confirmation until it is deep enough | Wait |
| [A crash over a committed record, a block or a timer repeats on every host](crash-loop.md). None is known | Report the lines around `panicked` in the log |
| With two chain sources, [one's false number of headers stops forwards](crash-4.md) | Use three, as mainnet requires |
| [A peer may keep choosing a channel whose funding is late](verify-3.md) over a sound one | Close that channel |
| [Strangers cannot open channels](edge-25.md) for 2,016 blocks, because other strangers left openings unfunded | Open the channel from our side, or set `channels.allow_peers` |
| [A peer cannot open channels](trace-3.md) for 2,016 blocks, once 1,024 of its openings have closed unconfirmed | Open the channel from our side |
| Below format level 4, [offered channels are refused for 90 s after a takeover](edge-22.md), unless a channel acceptor calls | Run `picket upgrade finish` |
| After a stopped upgrade from 0.7.0, [LND's payers count on an inbound discount that has ended](../old-levels.md), for up to a week | Change that channel's fees |
| [Two peers jam a channel](listed-17.md) with HTLCs that they hold | Set [limits on those peers](../../docs/operating/forwarding.md#limits-on-peers) |
| [An old channel whose funder started under its reserve](peers-14.md) carries nothing | Close it by agreement |

## Gossip and privacy

| What happens | What to do |
|---|---|
| With a pruned bitcoind, [the graph can have false channels](edge-32.md), and older channels are not relayed | Use a bitcoind with every block |
| [A public channel whose funding a reorganisation moved](listed-20.md) is no longer announced | Close it by agreement, and reopen |
| [Peers get partial answers to gossip queries](listed-16.md) after a takeover, until the graph is synced again | Wait. `picket graph` shows when it is |
| [A peer's gossip about its other channels](listed-16.md) is taken only while it is one of the three peers that the node syncs from | That peer needs another neighbour to spread it |
| [A zero-conf peer can get our `channel_update` under a moved channel's alias](mover-2.md), with its own channel's terms | Nothing. Gossip drops it |
| [A peer can learn how much room is left under the ceiling](listed-27.md), to within 0.1% of it, by offering channels with different pushes | Set `channels.allow_peers` |
| [Anyone can probe a channel's balance](listed-17.md), or replay an onion after some 500,000 further payments | Nothing. Neither costs money |

## Moving in from LND

| What happens | What to do |
|---|---|
| LND forwards nothing while it drains, and a peer that holds an HTLC can prolong that until it expires | Forward again, and try another day |
| [With 4,000 channels on etcd](listed-32.md), the node is offline for twenty minutes or more. Forwarding after a move of that size has not been shown | [Plan for it](../../docs/operating/moving-in.md#move) |
| After a restart of LND's machine or Postgres during the move, the exporter takes the database for a copy | [Stamp it again, or vouch for it](../../docs/operating/moving-in.md#if-a-step-is-refused) |
| An LND with a remote signer cannot move | Close its channels, and open new ones |
| [The move does not see an LND that runs on another machine](mover-3.md), on etcd with no election. Nor does it see [an exporter there](steward-2.md). Peers can then close every channel | Stop every LND yourself, and run all steps on one machine |
| [The peer of a zero-conf channel that moved in under 0.7.0](mover-7.md) does not hear of new fees, so each payment to it first fails | Close it by agreement, and reopen |
| [If all hosts are set up anew during a move](mover-9.md), the wallet shows none of the earlier coins | `picket recover wallet` takes them |
| [A channel whose state LND had lost halts the node whenever its peer connects](mover-4.md), if that peer was unheard in the trial and the store has been in doubt since | Commit only once every peer has agreed. Afterwards, ask that peer's operator to close the channel |
| [Damage to some fields of an export passes the proofs](listed-30.md) | See [what each does](../../docs/internals/import-proofs.md#what-they-miss) |
| The census misses channels with LND's early anchors | `picket import keys` names them. Close them |
| A channel keeps only one of its aliases, so routes that name another fail | `picket import prove` names those channels. Their payees need new invoices |
| [LND's replay log is not imported](listed-33.md) | Nothing. That guard starts afresh |
| A reorganisation of six blocks or more that undoes an imported funding leaves its opening line in the books | Allow for it in your accounts |

## A command fails, or a report is wrong

| What happens | What to do |
|---|---|
| [A close or a bump through a standby is refused as too late](patron-4.md) behind a slow line of other changes | Call the active |
| [A host that was off when a token was revoked](stale-3.md) shows its status to that token, while it reaches neither the log nor a host that has it. The health port shows the same to anyone | Copy new token files to every host |
| [`picket recover` does not say why it cannot dial a peer](setup-1.md) | Run it with `PICKET_LOG=debug`. With `ip_nonlocal_bind`, give `--listen` |
| [A close by agreement stays in `--pending`](closed-list-names-an-undone-splice.md) if a restored store took it for a splice | Nothing |
| [A peer's commitment cannot be raised by hand](../closes.md) before it confirms | Wait |
| [A label cannot be changed](../treasury.md), and that of `PublishTransaction` is not kept | Nothing |
| [An opening of `max` fails](../treasury.md) if the reserve grows while the peer answers. It spends nothing | Repeat it |
| REST has no WebSockets or CORS | Use gRPC for `ChannelAcceptor` and `HtlcInterceptor` |
| [`picket channels` fails in a full store](quota-6.md) | Take the channel's name from `channels.json`. `close` and `vouch` still work |
| [An alert says that the store lacks a channel](teller-4.md), for an unused zero-conf one that confirmed after it was given up. That takes a takeover within an hour of giving it up, or an earlier release that did so | Wait an hour, or ask its peer to close it |
| [A funding that confirmed before `picket fund` looks like a reorganisation](teller-5.md) below format level 4, if the node's own wallet paid it, or if its channel closed before it opened. The export reverses and repeats the lines of the blocks since | Nothing. The totals are right |
| [`picket wallet bump` refuses a payment that has no change](edge-31.md). The wallet has [other limits](../../docs/internals/on-chain.md#limits) too | Give such a payment a high enough `--fee-rate` at the start |
| [Paying and reports fail after the store was put back by over a day](old-store-needs-a-write-off.md). Penalties still work | Put back the `node/history` that was saved with that store, or [write that history off](../../docs/operating/runbooks.md#lost-history) |
| [A write-off gives up all that a lost manifest listed](listed-21.md), if its spare copies and one of its runs are gone too. Penalties still work | [Put back a copy](../../docs/operating/runbooks.md#lost-history) before you write it off |
| [A withdrawal stays unconfirmed for good](seals-1.md) if a reorganisation took its only coin under 0.5.0, and no source has that branch | Nothing. It holds no coin |
| [`ClosedChannels`, and `GetTransactions` with no limit, take much memory](listed-22.md) on an old node. A channel that was never funded stays in `channels.json` | Call them seldom, or give `max_transactions` |
| [The books are dated ahead, and invoices expire early](books-14.md), if one host's clock is fast while another host is away. The error is under three hours if the chain's tip is recent | Correct the clock, and bring that host back |
| [After a takeover, `SubscribeHtlcEvents` repeats its last few events](../events-over-a-takeover.md). A tool that stays away for over a minute [gets no sign of the gap](witness-1.md) | Tell events apart by their ids, and call again within a minute |
| [A forward of dust that settled is told as failed](witness-5.md), if its preimage crosses our force close | Go by `ForwardingHistory` |
| [Streams of events rename a spliced channel](clerk-8.md) and its pending HTLCs, and say nothing of the splice | List the channels again after a splice |
| [`SubscribeChannelBackups` sends nothing after a splice](clerk-7.md) | Export a backup after each, a peer's too |
| [`picket_pending_htlcs` counts a closed channel's ended HTLCs](clerk-10.md) | Go by `PendingChannels` |
| [A held rebalance counts in whole against the spending limit](sentry-10.md) after a takeover | Wait for the limit to renew |
| With no quorum, [`PicketOfflineNearDeadline` goes by the clock](noted-17.md), and can be late | Compare the deadline in `picket status` with bitcoind's height |
| `picket upgrade check` passes [a host behind NAT with no `bind`](noted-18.md), and [a port that is taken or hosts in another order](janitor-7.md) | Undo the edit if that host does not return |
| A standby and `picket upgrade check` pass [a firewall that drops `picket-out0`](janitor-2.md). As the active, that host goes on without streams | Mend what `picket status` then names |
| [`max_undefended_sat = 1_000_000` in `picket.toml` is reported as ignored](janitor-8.md) where it is in force, and `picket settings` shows `null` | Remove that line |
| [A container that waits to unseal ignores SIGTERM](tenant-4.md), as does a tower's | Wait for the 90 s of its drain |
| [`picket recover` waits for a source that drips a block](noted-28.md), for up to two minutes a round | Remove that source from `[[chain]]` |
| [A payee once listed a forward as unsettled](listed-23.md). The cause is unknown, and it was not reproduced | Report it, with both nodes' records |
| [A line that 0.5.0 exported as a `rebalance`](latch-2.md) can now be a `payment` or a `receipt`, with the same amount | Export that period again |
| [The books lack the fees of sweeps](edge-30.md) from before they began, and value a revoked or unknown commitment only by its sweeps | Nothing. They still add up |
| [Some commands of `bos` fail](edge-29.md) | See [which](../../docs/reference/api.md#connecting), and use `picket` for those |
| [A rolling change of a port between hosts is not possible](ops-10.md), and `picket upgrade check` refuses it | [Stop all hosts](../../docs/operating/runbooks.md#stop-all-hosts) for the change |
| [`picket recover close-all` takes another program on another machine's peers' port for the node](drill-5.md) | Run it on that machine, or stop that program while the command starts |
| [After archiving, a tool that pages from within an archived era fails](keeper-6.md) | Give it a later start time |
| [With one host off, a fast clock on another locks `lncli` out](mixed-8.md) | Correct that clock, or give `--macaroontimeout` |
| [An `lncli sendtoroute` that is pending at a standby for over a minute](mixed-2.md) ends with `UNAVAILABLE` at a takeover | Look the payment up |

## Speed and size

[Performance](../../docs/performance.md) marks each target that is missed. They include the highest rate, memory, and 250,000 channels.
[Strangers can hold 500 MB or more](torrent-6.md).
