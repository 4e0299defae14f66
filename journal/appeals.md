# Appeals to the verifier

Feasible areas were refused at 96% of a rating, or 0.0003 pu from a voltage limit, under their stated errors. A sweep lets each error point the worst way
for each branch, and for a flow and its voltage apart. The fast prover's gains also cover every witness, and 0.

| option | verdict |
| --- | --- |
| Keep a shortfall's direction in the fast prover | Tried earlier. It gained under half of what was missing |
| A sweep outwards in both provers | Not built. The fast one has no rows inside its laterals, and its gains would stay loose |
| Prove a day with looser limits, and verify the whole | Not built. Witnesses would move out to the looser limits, and single outputs would still fail |
| Sweep outwards in the verifier alone, and let the fast prover ask it | **Chosen,** with a budget. The bound exists once, in plain intervals, and `check` finds the same proof |

| area | the fast prover needs | with an appeal |
| --- | --- | --- |
| 4 MW of fixed generation and 3 MW of load, with errors of 20% and 8% | over 4% of the rating | 0.3%. At 100.1% it is refused |
| 42 unlike branches, with an error of 8% | over 0.0003 pu | 0.00003 pu. At −0.00001 it is refused |
| 6 MW and 3 MW on three branches, with 20% and 8% | over 0.004 pu | 0.0006 pu, but not 0.0003 |

We had expected 0.0001 pu in the last. What is left is second order in the errors.

## Why it was first undone

A model tester fuzzed small feeders. `check` refused 71 of 236 appealed summaries. We [mended a cause](bugs/appeal-loses-bends.md), but didn't run those again.
And two periods of an area of nine buses took over 30 CPU s, where its refusal had taken 0.02: nothing bounds how often the summariser's retries appeal.

## The second try

Work is now counted, and the verifier confirms the finished summary before anyone sees it. Of 504 fuzzed feeders, 179 had sets before and 346 do now. `check` passed all 167 new ones,
and no corner broke a limit under the worst error that a power flow found.

| try | result |
| --- | --- |
| One budget for the day alone | Areas of 500 and 1,500 buses spent all of it, in 40 to 64 CPU s, and were still refused. One halving of a full sketch's edges can cost the whole |
| **A limit on each try too** | Chosen. Such a period then ends with a small sketch. With five times that limit, the smaller area ran out after 23 s |
| Paying for the fast proof of a sketch that is too large to try | Both areas ran out before they came to a small one. Such a sketch is now passed over, and two periods are certified in 2 and 12 s. The smaller one's whole day is still refused, after 35 s |
| Paying only an estimate for each try | With curves, the work was [over ten times the budget](bugs/appeal-outruns-budget.md). Sweeps beyond the estimate are now paid for too |
| A last resort in each summary that a search borrows from | It did all the work twice. Those now share their caller's budget, or have none |
| Appeals for all outputs that a verification refuses | Not kept: ordinary areas refuse many and then mend them. Appeals begin only where mending has failed |

## What it costs

- A refusal for the stated errors, or of a day with curves, comes later: after the day's start or its proofs once more, and up to about 30 CPU s of appeals. A coarse summary has a budget of its own.
- Such a day keeps no periods for the next.
- In a large area, a period that needs an appeal gets a small set.
