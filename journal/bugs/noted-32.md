# noted-32: the known issues claimed to be whole, and were not

Rank 3. Fixed.

**Found** by a model, in the documents of 0.9.0.

**Showed.** Losses and wrong answers that only the release notes, the figures or a design's entry named were in neither the manual's list nor [the index](README.md).

**Fix.** Both now have them. The manual no longer claims to have every case that an operator can act on. No test keeps either list whole.
