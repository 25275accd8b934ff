# trace 4: a forward failed for the pool beside an empty sibling

Rank 3. Fixed. A second tester, also a model, found [route 9](route-9.md) under this name.
