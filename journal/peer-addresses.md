# Always knowing how to reach a peer

## The problem

A successor can only dial what the log holds. Two nodes behind forwarded ports, which each announced private addresses, never
found each other again after a restart: the announcement had replaced the one address that worked. Peers that announce only a DNS
name or an onion address were never dialled at all, and had to come back by themselves.

## Which addresses are kept

| Option | Why not, or why |
|---|---|
| Every address ever seen | A peer could make the list grow, and each dead address costs a 5 s timeout on every round |
| Keep the old first address in front at each announcement | It needs no new field, but that address may never have worked, and would cost that timeout at the next takeover |
| **The last address that was dialled with success, apart from the announced ones** | One record a peer, and again only when the address changes |

What is kept is the address as it was dialled, so a name and not what it led to. The operator's address in `picket open` stands in until a dial succeeds.

## Names

The system's resolver blocks, so each lookup has a thread, and a dial waits for its own lookup only. There is no cache of ours: a
name is announced because its address changes. Sixteen threads once served all, and [silent name servers held them up](bugs/upstream-2.md).

SOCKS5 is two exchanges before the handshake, on the same gated socket. A library would have needed a blocking or an async socket of its own, outside the gate.
It is tested against a mock that answers a byte at a time, and has not met Tor itself.
