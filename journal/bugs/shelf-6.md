# shelf 6: `close-all` takes a node that was just killed for a running one

Rank 3. Fixed.

**Found** as a lead by a tester, a model.

**Showed.** On a busy machine, `close-all` refused just after `SIGKILL`, and ran on a second try.

**Cause.** The kernel takes calls on a killed process's ports until the process is gone, and any port that took one counted as the node.

**Fix.** If the mesh or API port hangs up during the handshake, it is called once more, and counts as stopped only if it now refuses.
A port that answers, stays silent or takes the second call still counts as the node. Waiting and asking again after any sign of life
was turned down: a node that is being restarted could pass.

**Test.** `a_port_that_hangs_up_counts_as_stopped_only_if_it_has_closed`, which failed first.

**Cost.** None. A process that takes over 5 s to go is still refused, and so is one whose other ports outlast those two.
