# The streams' model lacks the latest changes to withdrawal and trials

Open. It is a gap in the checks, and no fault is known.

Since 0.9.0 all streams are withdrawn when their packets miss the detour ([brook-1](brook-1.md)), a trial ends with its connection ([brook-2](brook-2.md)), and a late ACK is ignored in a trial ([brook-5](brook-5.md)).

The project's rule is that such a change goes into [the model](../stream-model.md) first. These did not, so only the transport's tests cover them.
