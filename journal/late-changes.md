# Changes that come faster than solves

No schedule may name a stale summary, and no rate of late changes may cost the other areas their schedule.
Solving again after each refreeze kept only the first: with a change every 0.8 s, a tester saw 19 refusals in 120 s, and a skipped cycle.
We had guessed that one refreeze for each area was bound enough. It is 380 solves.

Only the chosen designs were built.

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

## A lull

"A try takes only an upload" was the wrong guess. With 3,800 areas an upload takes half a second, and at 13 withdrawals a second [none got through](bugs/storm-after-gate-skips-cycle.md).
Whatever is made outside the log can be overtaken on its way there, so one side has to wait.

| option | why not, or why |
| --- | --- |
| The registry edits the schedule as it takes it | The schedule's ID covers every part, and its findings must say what the edit costs. The ledger has neither the parts nor the grid |
| Accept a schedule that names a withdrawn summary, and let the area fail it | It breaks promise 3 |
| Put every area on fallback, at the last | 3,600 areas would lose their setpoints for 200 |
| The leader keeps withdrawals out of the log for 2 s | A longer upload is still overtaken, a new leader forgets it, and the model check can't reach it |
| **The ledger puts such writes off, for a time that the scheduler asks for** | Chosen |

We had rejected holding withdrawals back, since "the summary is as stale". So is one that is withdrawn a moment after the schedule, and the area's own verification covers both.
What matters is that nobody was told that the withdrawal was saved.

A write that is put off changes nothing. Its replica waits for the lull's end, and proposes it again, so clients see only a slow call. Stamps end a lull, but no promise rests on them: `Publish` checks the frozen state as before.
The scheduler asks for four times its longest failed try, and at least 3 s, since publishing ends the lull anyway. A cycle has 60 s of lulls in all, so a scheduler that can't publish keeps no switch out for good.

| 3,800 areas, 17 withdrawals a second, 30 s to publish | |
| --- | --- |
| Before | Skipped, three times of three |
| With the lull | Published after 13 s, by the first edit, with 203 on fallback |

## Slow cores

On a busy machine the tester's case was skipped again, after one refusal. The first schedule came with a second or two left, and its edit took 1.9 s.
We first blamed the audit of the solve, but a profile gave all audits about 2% of the scheduler's 10.5 s of work. The rough stopgap took about 1.7 s, an edit 0.4 s, and the solve of the plans 2.8 s.

| cause | change |
| --- | --- |
| An edit made a power flow and an audit for every period, whatever the time | They get a third of what is left, less an upload. The first period always has them, and an alarm says where they stop |
| With no contingencies, the solve of the plans never asked about haste. So it took cores from the stopgap that it should wait for, and from the edit after it was cancelled | On a large grid it asks, as the guarded one did. Asking on small grids too failed four tests, two of which want a schedule even from a cancelled solve |
| The last call left a tenth of the time, however slow the cores | It leaves half of what the rough stopgap took, if that is more |

Two options weren't built. Sending the stopgap at two thirds whenever a summary has gone stale would throw away good solves for one withdrawal.
Starting the stopgap sooner would slow every solve that only just hurries.

These runs had the whole script on one core, beside busy loops, on a machine with a load of 120 to 220. So they are rough, and the changes weren't measured apart.

| busy loops | 0.6.0 | before | after |
| --- | --- | --- | --- |
| 2 | Not run | Skipped, after one refusal | Published after 14 s, twice of twice |
| 4 | Published after 11 s | Skipped, with no schedule made | The same, twice of twice |
| 7 | Published after 15 s | Published after 13 s | Published after 11 s |

**Left.** Cores that can't make even the rough stopgap in five eighths of the time still skip the cycle, with or without late changes. Why 0.6.0 did better beside four loops wasn't found.
