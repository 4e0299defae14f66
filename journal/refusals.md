# Quick refusals, and no wait for a summary that has failed

## The problem

A refusal took up to 239 s, again in every cycle. In a storm on public networks, a `ready` gate gave up after 600 s, on two areas whose full summary had failed after their coarse one was saved.

A trace of one refusal showed why it was slow. An overloaded cable in two periods, which no store could relieve, set off 32 searches of the whole day. Every remedy multiplied the others:
firm margins, no classes, plants held firm, play, and a summary without the limits on the exchange, which were ±999 MW. Each found the same two periods.

The floor is one search for the centres, about a quarter of a summary, and one cold period.

## What was built

| change | why |
| --- | --- |
| The worst 16 periods that are broken with free stores get their second opinion at once. If one stays broken, the remedies that only move the stores are skipped | Those can't succeed |
| Limits on the exchange that are out of reach start no search of their own | It doubled all the rest |
| Each remedy proves the failed period first | One period decides it |
| Play is tried only if twice as much would hold the exchange | It took 5 of 6 s in a rigid area |
| A refusal that no charge could mend is kept while its worst period's inputs stay the same | The next cycle costs one hash of the day |
| A failed period gets a plain sketch, and then the stores rest | One stray probe, or a baseline that spoils one period, refused the day |
| If only the coarse method succeeds, its result is `full` | See below |

These are CPU seconds on one thread, for SimBench grids of 600 buses that were made infeasible. Each is one run on a busy machine, the old in a release build and the new in the development profile.

| area | before | after | a summary of its feasible twin |
| --- | --- | --- | --- |
| Five times the load | 2.0 | 0.26 | 0.2 |
| The same with Q(U) | 10.6 | 0.75 | 2.6 |
| A band above what the streets allow, with Q(U) | over 40 | 3.4 | 2.6 |
| No free Q beside Q(U), with 200 stores | 4.0 | 0.61 | |
| The same with no stores | 0.25 | 0.44 | |

The last is slower, since the plain sketch and the coarse method are now tried too. The changes were not timed one by one.

## The gate

| option | verdict |
| --- | --- |
| A new call, by which an area says that no full summary will come | Not built. It needs a log entry, a field in the status, and a rule in both gates |
| Submit the coarse summary again under another label | Not built. `summarize` would still refuse a day that a running area certifies |
| **The summariser's last remedy is the coarse method, and its result is `full`** | Chosen. `full` already means an area's final answer to its input. Both gates need no change |

The cost is that `quality` no longer tells such a summary from an ordinary one. Its `error_mva` does, and it has no columns for classes of store.

## What is left

- A refusal for lack of stored energy is worked out again in each cycle, since the charge changes.
- A refusal is not kept across a restart.
