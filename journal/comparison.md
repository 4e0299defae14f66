# Proving radial networks with curves by comparison networks

[The study](cautious-sets.md) found that Q(U) curves cost real grids most of their sets, and [a second reading](comparison-proof-review.md) corrected its argument.
[The manual](../docs/internals/comparison.md) has the proof as it was built.
