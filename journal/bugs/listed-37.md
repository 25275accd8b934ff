# listed-37: seed 15095 of `together` ended in `Flapped`

Rank 3. Not reproduced.

**Found** by the simulation, as [a lead](leads.md#from-the-work-on-backs-1).

That seed passes today. Any change to the store or the log gives a seed another run, so this does not show a fix. The other failures of that lead were not looked at.
