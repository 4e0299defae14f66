# Changes that come faster than solves

No schedule may name a stale summary, and no rate of late changes may cost the other areas their schedule.
Solving again after each refreeze kept only the first: with a change every 0.8 s, a tester saw 19 refusals in 120 s, and a skipped cycle.
We had guessed that one refreeze for each area was bound enough. It is 380 solves.

Only the chosen design was built.

| option | why not, or why |
| --- | --- |
| Bound the refreezes, as 0.4.0 did | It names withdrawn summaries |
| Hold withdrawals back until the schedule is in | The summary is as stale, and only the record hides it |
| Solve for the generators alone | On a large grid that still outlasts the next change |
| Last, solve with every area on fallback | Nothing can overtake it, but every area loses its setpoints |
| **Give the late areas their fallbacks in the last solve's schedule** | Chosen. A try takes only an upload, and each that fails leaves fewer summaries to go stale |

The difference from what was solved is listed as each late area's unserved power, like the exchange of an area with no bus. So the flows are true for what they carry,
and an alarm says what they don't. A solve is better, so there are five of those first, if two thirds of the time allow.

The first version had three mistakes. It [kept the old study of outages](bugs/amended-schedule-claims-security.md), it [stopped the solve under way](bugs/amendment-cancels-the-only-good-solve.md),
and to shorten its last uploads it [withheld the grid's own schedule](bugs/late-amendment-drops-ramps.md).

The tester's case, with a deadline of 15 s, was published after 10 s and four refusals.
