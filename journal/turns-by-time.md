# Turns end by time

A peer's turn was 16 KiB, but 36 bytes can touch 1,024 channels and 115 can cost 864 signatures ([torrent-2](bugs/torrent-2.md), [rogue-4](bugs/rogue-4.md)).
A turn's record must hold the effects of all input that it covers, so what has been read cannot simply wait.

| Option | Verdict |
|---|---|
| Price each type of message | Each new costly message would be a new bug, and a hub with 500 channels would need 500 turns to reestablish |
| Charge the time afterwards, and rest the peer | It bounds the share, but not one read, which took seconds |
| Keep unhandled messages as notes | A successor would handle them all before its first turn |
| Keep undecrypted bytes in the connection | Holds, rests and offsets would all have to count them as unread |
| **Peek, handle one message at a time, and then read only what was handled** | Chosen. The rest stays in the kernel, which every rule of streams already takes for unread, so their model is unchanged |

The clock is the thread's CPU time, so a crowded machine shortens nobody's turn. One message is still not bounded. The options were weighed by reading, and only the last was built.
