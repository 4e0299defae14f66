# Deleting the prover of 0.1.0

## The problem

`crates/first-prover` was a frozen copy of 0.1.0's network proof and outer bound, of 6,400 lines. We added it when
[the fast prover refused 0.5 to 1% of that release's summaries](bugs/first-release-proofs-refused.md). It was trusted code, and it pinned the types of `grid`.

Since then the verifier has had [the last word](stored-proofs.md). So the copy only made `check --quick` quicker for evidence 4, and confirmed a few
facets of `outer`. But the tests hold just 38 proofs of 0.1.0, too few to show a refusal that comes once in 200.

## The trial

The rule was set beforehand: delete it if the verifier alone confirms 200 varied proofs that 0.1.0 (`fc1ba1d`) makes afresh.
A refusal of one in 200 would pass that trial a third of the time, so we drew 600 cases. [The script](alternatives/first-release-trial.py) draws each from its number. It was run once, and no case was left out.

That release summarized 564 of them, with 1,322 periods. Of the other 36, it refused 24 as infeasible, too stiff or unproved, and 12 for a key that it doesn't know.

| the areas came from | summaries |
| --- | --- |
| That release's generator, with five seeds and 30 to 1,500 buses | 299 |
| The upgrade tests' close calls, shapes and street grids, 20 of them pandapower substations | 93 |
| Public MATPOWER feeders, and files with phase shifts, couplers, three windings or limits on the exchange | 71 |
| Small areas that are calm, have no reactive power, or overrun a store | 40 |
| Strained areas: city meshes, weak feeders, long mains and mixed stores | 35 |
| SimBench grids of up to 3,000 buses, and a small area of our own | 26 |

Most cases then got another band, and other sizes of loads, plants and stores. Each has one to four periods, from any row of its forecast.
In all, 163 have loops, 295 forecast errors, 115 a band of 0.03 pu or more, and 120 an end charge. There are 113 coarse ones, and each quarter of the day has at least 84.

| check | proved | `outer` confirmed only in part |
| --- | --- | --- |
| The verifier alone, before the deletion | 564 | 0 |
| The same, after it | 564 | 0 |
| `--quick`, after it | 564 | 0 |

All three warned of the same 208, whose files mean more today: 37 should be summarized again, and 171 may carry more than `outer`. So those 208 say nothing of `outer`.

With no refusal in 564, the rate on such areas is under 0.53%, with 95% confidence. Long days were not tried afresh.

We also moved the last period's facets out by 10 kVA, in the first 100 summaries that took under a second to check. Both methods refused all of them: 98 as not proved, and two because the evidence is not that summary's.
Every stored proof in `crates/flexgate/tests/upgrade` still checks with `--quick`, and those of 0.1.0 without it too. The verifier did not change.

## What it costs

- **One stored close call gains a warning.** Its `outer` is confirmed only to within 5.2 kVA, since that release's bound was tighter at one facet. No safety rests on `outer`, and `check` still succeeds. The earlier trial met two such areas in 2,689.
- **`--quick` passes more periods of 0.1.0 on to the verifier.** All 564 took 112 s, and the slowest 8.6 s. The verifier alone took 1,198 s and 124 s. These are single runs on a busy machine.

## What stays

The readers of evidence 4 stay, with `energy/first.rs` and the edition that says what the files meant then.

`--verifier-only` stays too, hidden. It does nothing, but the changelog that came with 0.5.0 tells users of it, and scripts that pass it would fail.
