# drill 5: `recover close-all` takes a new cluster on the same hosts for the old one

Rank 3. Partly fixed: a program on another machine's peers' port still blocks it.

**Found** by an independent tester, a model.

**Showed.** After "Start afresh", a second run for a late peer was refused, with the advice to stop the new node.

**Cause.** Any port that accepted a connection counted as this node.

**Fix.** An address whose mesh or API port shows a certificate of another authority is another node's. Every other outcome of
the handshake still counts as this node.

**Test.** `a_node_with_another_authority_is_not_this_node`.

**Cost.** Up to 5 s for each open port.

**A program that holds only the peers' port,** such as an LND, no longer counts on the machine that runs the command. An instance holds its mesh port for as long as it runs, and there the kernel says
whether that is free. `another_program_on_this_machines_peers_port_is_not_this_node_unless_the_mesh_port_is_held` shows it.

**Left, and why.** On another machine, a firewall can refuse the other three ports. The peers' port shows who listens only by completing a handshake, and this node hangs up on one when it is parked or full, just as a stranger does.
So a live node and a stranger can give the same answers, and a wrong guess force-closes every channel. Run the command on that machine, or stop that program while it starts.
`nor_is_one_on_another_machines` is expected to fail.
