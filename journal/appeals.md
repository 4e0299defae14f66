# Appeals to the verifier

Feasible areas were refused at 96% of a rating, or 0.0003 pu from a voltage limit, under their stated errors. A sweep lets each error point the worst way
for each branch, and for a flow and its voltage apart. The fast prover's gains also cover every witness, and 0.

| option | verdict |
| --- | --- |
| Keep a shortfall's direction in the fast prover | Tried earlier. It gained under half of what was missing |
| A sweep outwards in both provers | Not built. The fast one has no rows inside its laterals, and its gains would stay loose |
| Prove a day with looser limits, and verify the whole | Not built. Witnesses would move out to the looser limits, and single outputs would still fail |
| Sweep outwards in the verifier alone, and let the fast prover ask it | Built, and undone. The bound exists once, in plain intervals, and `check` finds the same proof |

| area | the fast prover needs | with an appeal |
| --- | --- | --- |
| 4 MW of fixed generation and 3 MW of load, with errors of 20% and 8% | over 4% of the rating | 0.3%. At 100.1% it is refused |
| 42 unlike branches, with an error of 8% | over 0.0003 pu | 0.00003 pu. At −0.00001 it is refused |
| 6 MW and 3 MW on three branches, with 20% and 8% | over 0.004 pu | 0.0006 pu, but not 0.0003 |

We had expected 0.0001 pu in the last. What is left is second order in the errors.

## Why it was undone

A model tester fuzzed small feeders. `check` refused 71 of 236 appealed summaries. We [mended a cause](bugs/appeal-loses-bends.md), but didn't run those again.
And two periods of an area of nine buses took over 30 CPU s, where its refusal had taken 0.02: nothing bounds how often the summariser's retries appeal.

[The patch](alternatives/appeal.patch) has that mend, and needs a bound on counted work. The verifier keeps its sweep outwards. A hang is worse than a refusal.
