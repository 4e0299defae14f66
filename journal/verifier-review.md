# A review of the verifier

[The verifier](../docs/internals/verifier.md) has the last word on a stored summary. A model that wrote none of it read it line by line,
and derived its proof again. That was at the commit "Let no restored folder undo a delivery quietly".

## Read

No unsound step was found in the crate or its derivation. That covers the rounding, the rows and meshes, the terms, the gains, the tube, the unit,
both kinds of limit, the drift, split busbars, the quadratic's test, the facets, the links and the devices. A bound that isn't a number fails each test.
Baselines, classes, play, pulls and nudges are free choices. The faults were in the code that chooses its day and words the verdict.

It covers the fast prover's new bound by exposure, since it works out each witness's own shortfall, and takes error through a mesh's exact magnitudes.

## Tested

| test | size | result |
| --- | --- | --- |
| summaries by that new prover, all with forecast error, against the verifier alone | 145 areas, four periods each. 17 were street grids or lattices | all confirmed |
| two lattices, with solar errors of 20% and 50% | 24 periods each | one confirmed at both. The other's checks were stopped after 150 s, with no verdict |
| enlarged facets, loosened or missing links and rows, and a changed band, tolerance or columns | 240 edits of one summary | all refused for the fault, and none just for the digest |
| one change to a page or to the stored day, with the checksum redone. Half went to the verifier alone | 9,900 edits of one coarse proof | 75 panics, all from the cause below |

The last two rows used a slightly earlier build.

## Found

| finding | fate, at "State the verifier's cost and its review, and what it promises of the exchange" |
| --- | --- |
| **Wrong verdict.** Holding plants firm for 0.1.0's evidence also lowered their least output. `check` said "its set holds" of a set wholly outside today's `outer`, as 0.3.0 does. `dispatch` refused the point tried | Fixed. It now warns that the summary is outdated |
| Only the evidence's own word ties its stored day to the files. A proof for an easier day, given the real files' digest, passed with a warning that blamed an earlier release | Fixed. `audit --proof` fails it, and since the review so do `check` and `reprove` |
| `check` printed that `outer` was confirmed while warning that the area may carry more | Fixed |
| A stored day's figures weren't validated, so a reversed range of Q caused a panic. The proof also assumes efficiencies of at most 1, and errors that aren't negative | Fixed |
| The derivation let an exchange pass its limit by 2 VA, but the free nudge adds 0.8 kVA. Nor did it say that, before 0.3.0, those limits bind only the setpoint | Fixed. The page now says both |

## Not checked

- The fixes were read, and not run. Evidence that names an earlier release still passes an audit on that release's reading of the files, with a warning.
- The prover changed again in "Give large error currents their own response, and sign fixed generation in the reserves". None of its summaries were tried.
- The fast prover's own bounds, the outer bound and the readers were not reviewed. By default, what the fast prover accepts never reaches the verifier.
- Rounding was counted by reasoning, and not by a tool. No separate power flow was run, nor the crate's tests and mutants.
- `reprove` and `audit --proof` were only read. Nothing checks `quality`, which doesn't bear on safety.
