# Faults that never heal

Several bugs of the entry stopped forwarding for as long as their fault lasted. The simulation of zones had missed them, since all its faults heal.

`crates/entry/tests/placement/lasting.rs` strikes two faults in turn and leaves them: a link cut one way, a host's way in or out, a source check, a blocked tunnel, a failing move, a lost host or a lost address.
It draws the layout, and whether there are knocks, peers to test, and a stranger. Payments must then pass in time and without a pause, and the status must name just the hosts through which they do.
Placement and the verdicts are the production code. TCP and the store are not there, and a stall or a failed test simply shows after 1.25 s.

## What it found

| Case | Change |
|---|---|
| With no peer to test, the one trial move went to a second faulty host | Each host gets a turn |
| A handover for a lost uplink went to a host with a blocked tunnel, which waited 2.4 s more | That yields after two tests |
| A handover 10 s into a failing move started its 20 s afresh (seeds 1345 and 1517, the only failures in 2,000) | It waits for the next host's move too |

## What passes 10 s and the move

The simulation allows 20 s more for [a move that fails](bugs/silent-move.md). It once also allowed 12 s for [two fixed entries that lose the active together](bugs/pair-outwaits-a-takeover.md).
