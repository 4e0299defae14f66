# Confirming a proof by comparison networks

## The problem

[The comparison proof](../docs/internals/comparison.md) exists because bounds along edges grow with every knee. The verifier's own proof has such edges. To confirm the new sets with it, it would have to halve edges and the band until the knees no longer mattered, and it gives up at 50,000 cells.

## Options

Only the last was built, so the other verdicts are arguments.

| option | verdict |
| --- | --- |
| The verifier's proof along edges | It is the only one that would be independent of the new argument. But no limit on its work would confirm every set that the prover makes |
| The same argument, with lines that the verifier chooses | A witness at a limit has 10⁻⁵ to spare, so any other tangent can refuse a sound set |
| **The same argument, with the claim's lines, in other code** | Any lines within their ranges are sound, so they need no trust. Intervals in `f64` lie within the prover's padded `f32`, so a sound claim is confirmed |

The price is that both sides rest on one argument. So that had [a second reading](comparison-proof-review.md) before either was built, and the verifier was written from the manual's page by a model that didn't write the prover. That model also read each later change to the argument.

## How it was tried

Seeded random trees get random lines, slices and rounds, and Newton's method solves random blends under errors. Each solution must lie in the blend of the boxes, and a limit just inside a blend must be refused.
`crates/verifier/mutants/comparison.toml` makes 24 bounds unsound in turn, and a test fails for each.

## What it leaves

The evidence stores guides, from which `certificate` works out the lines. A change to that rule can't make a stored proof unsafe, but it can make one fail its check. So the rule is part of the format.
The verifier is not on the main job's path, and its speed was not tuned.
