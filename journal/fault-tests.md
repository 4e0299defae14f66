# What the real-process drills found

The simulation's finds are in [simulation.md](simulation.md). Every drill that failed is listed here.

| found by | what happened | cause | fix |
| --- | --- | --- | --- |
| The first drill | No schedule was ever published. | The real disk's `rename` didn't create the payload's folder. A simulated disk has no folders. | It creates the folder. |
| 24 full-size areas | Areas grew to 447 MB, so 380 could not run. | See [baseline.md](baseline.md). | Proofs stay on disk. |
| Seeds 142 and 143 of the first 89 random drills | A paused replica and a paused scheduler died of SIGHUP, in the same second. No promise broke. | The shell that had started the campaign exited, which orphaned their process group. | Each process has its own group, whose parent is the drill. |
| A day of cycles | An area that was killed just after reporting never wrote that cycle's outputs. | In a drill, the simulated plant moved on first, and its time marks a cycle as dealt with. | Outputs are written first. |

The drill had two faults of its own, both found by reading. A `ready` gate had no limit while the
registry was down. A process that had just been killed could be counted as a crash.

The generator could cut a replica off from itself, which does nothing, and drew no fault longer than
3 s, while idle connections are dropped after 6 s. It now draws a few of 6 to 10 s.

The campaign of 100 drills ran at `fc6136e`, with all of these fixed but the outputs, and found nothing more.

## With bad input

| found by | what happened | cause | fix |
| --- | --- | --- | --- |
| Seeds 20, 41, 52 and 68 of the first 76 `bad-input` drills | An area passed and followed on an old forecast. One plant was asked for 0.5 MW more than it had. | Two half-written readings came in the same scan as the forecast. Only one bad file could be told apart, so all three were refused. | Only the bad files are refused. |
| Seed 1058 of the first 600 simulations with bad input | A replica joined without a saved payload. | A flipped bit in a record's head hid the payload. | The replica no longer denies such a payload. |
| The audit's `ties` and `races` | A section was counted twice, and outputs ended early on an unchanged forecast. | The drill's own readings: see [drill.md](drill.md#the-control-system). | Their times. |

Three tests were changed when Q got a price, or outputs were first aimed again. Two had relied on a setpoint's leaving
the plan: one now frees Q, and the other falsifies the setpoint by 0.02 MW. The audit now lets outputs end early, but only after new input.

## A slow failover

With 380 areas, losing the active scheduler at the gate delayed the schedule by about 5 s, against a
limit of 3 s. With 8 areas it cost 1.4 s. The standby fetched no summaries until it became active.
Letting it prefetch was tried on a saturated machine, with three gates of each kind:

| gate to published, s | no fault | active scheduler killed |
| --- | --- | --- |
| only the active one prefetches | 7.9, 6.7, 5.8 | 7.3, 10.0, 10.4 |
| both prefetch | 6.5, 11.3, 8.6 | 8.0, 11.8, 10.9 |

The mean delay fell from 2.4 s to 1.4 s, which is less than the noise. On an idle machine at
`df42042`, without that change, the scheduler's faults cost at most 1.7 s over a gate of 6.2 s, but the
leader's cost up to 6.3 s. Each gate solves another cycle, and solves alone took from 6 to 11 s in the
runs above, so this benchmark can't yet tell a slow failover from a slow solve. The cause is not found.

The standby has since been made to prefetch, and the solver's threads have changed. On 380 areas a
scheduler's fault then cost under 1 s. One of two killed leaders still gave 7.5 s, while compilers and tests
shared the machine. Its logs were not kept. Eight more gave 2.0 to 2.6 s, against solves of 0.8 to 1.2 s, and
their logs show no wait but the election. A solve beside 300 busy areas took 5.5 s, so load could explain it.
With the roles on machines of their own, the four faults cost 0.9 to 2.0 s. Slow syncs later gave the
same delay at will: see [elections.md](elections.md).

## A test that was wrong

`a_section_that_moves_while_its_neighbours_are_paused_is_counted_once` first asked that one
neighbour's fallback gain what the other's lost, within 25%. It failed, with 0.103 MW against 0.052 MW.
The two neighbours forecast the section from their own profiles, and those differ by exactly that gap.
The test now compares each fallback with that area's own power flow under the new state of the tie,
to 1e-6 MVA, and requires it to be more than 0.01 MVA from the old state.

The console's `test_an_old_schedule_leads_to_its_version_and_the_timeline_pages_back` failed once under load. It looked
for the enrolment on the timeline's last page, but the number of events varies, and that page held only the opening of
cycle 1. It now asks for exactly one enrolment over all the pages, and for the last page to end with that opening.

## Can these drills fail?

No random drill has broken a promise, so the checker is tested apart from them. Its own tests plant
each kind of evidence in a correct history. With real processes, one test rolls back all three
replicas and expects promises 4 and 7 to be reported, and another edits a setpoint in `final.json`.

A round of faults lasts 4 s, and a 40-bus summary takes a fraction of a second, so small fleets are
idle for part of it. With 380 areas, the machine is saturated throughout.
