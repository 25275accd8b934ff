# A firewall that dropped `picket-out0` stopped all forwarding, in silence

Rank 2. Partly fixed: only the active finds it.

**Found** by a model that tested 0.9.0. It began at `picket upgrade finish`, and every check passed.

**Cause.** Nothing tested the detour. **Fix and test** are those of [brook-1](brook-1.md): the node goes on without streams, and its status names the cause.

**Left.** Only the active finds this. A standby and `picket upgrade check` do not try the detour.
