# A committed packet may wait in a traffic shaper

Open, untraced, and with no test. No loss is known.

**Found** by a model that was reproducing [votes 4](votes-4.md).

**Showed.** With a `tbf` shaper of 50 or 200 ms on the active's interface, the lab counted 5 to 38 messages of a superseded instance in four runs of seven. Those that were read came 0.05 to 14 ms after the new epoch.

**Cause.** Probably packets that had passed the filter in time, and then waited in the shaper's queue. [Promise 2](../../docs/promises.md) excepts only what is already on the wire.
