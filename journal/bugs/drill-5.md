# drill 5: `recover close-all` takes a new cluster on the same hosts for the old one

Rank 3. Partly fixed: another program on the peers' port still blocks it.

**Found** by an independent tester, a model.

**Showed.** After "Start afresh", a second run for a late peer was refused, with the advice to stop the new node.

**Cause.** Any port that accepted a connection counted as this node.

**Fix.** An address whose mesh or API port shows a certificate of another authority is another node's. Every other outcome of
the handshake still counts as this node.

**Test.** `a_node_with_another_authority_is_not_this_node`.

**Cost.** Up to 5 s for each open port.

**Left, and not to be fixed.** A program that holds only the peers' port, such as an LND, still counts as this node. That port shows who
listens only by completing a handshake. One that fails looks the same from a stranger and from this node when it is parked or
full, and a wrong guess force-closes every channel of a live node. Stop that program while the command starts: it checks only once.
`another_program_on_the_peers_port_is_not_this_node` is expected to fail.
