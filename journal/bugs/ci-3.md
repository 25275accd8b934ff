# ci 3: a test of `disconnect` failed on a busy machine

Rank 3. Fixed. The fault was the test's.

**Found** by a model that was fixing other bugs, once, in `a_stranger_is_connected_and_disconnected_and_a_channel_peer_comes_back`, at a load average of 180.

**Showed.** The stranger never left `picket peers`.

**Cause,** by reading. The lab's peers call again after 100 ms, so the test had to look within that time.

**Fix.** This stranger does not call again. The assertions are the same.
