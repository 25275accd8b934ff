# LND hangs when it resumes the close of a new channel

Rank 2. Open, and LND's own.

**Found** by a tester, a model, who cut closes by takeovers.

**Showed.** Channels with an LND 0.21.2 were closed within seconds of confirming, and the active was killed during the fee negotiation. LND then never finished its next
connection, so all its channels with us stayed inactive. With 32 new channels that happened in 4 of 5 runs, with a chosen rate and without, on private and public channels.
With 16 channels and a pause of 3 s before the closes, it happened in none of 3. In the one run that tried it, restarting LND brought the channels back, and the closes went on.

**Cause,** from a dump of its goroutines. The first `shutdown` cannot disable the channel, which is not in LND's graph yet. On the next connection `Brontide.Start` calls
`restartCoopClose`, which disables it and waits for the gossiper, while the gossiper's reliable sender waits for that same peer to have started. By reading, a further connection of ours
then waits for the first while it holds the server's lock, which would keep LND's other peers out too.

**Why it stays.** LND hangs before it reads anything of ours but `init`. A chosen rate makes the negotiation longer, and so the window wider. Refusing to close a new channel was not tried.

**Test.** None, since CI has no LND.
