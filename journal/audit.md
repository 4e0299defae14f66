# An independent audit of the promises

The audit is model-written, from the requirements and the manuals, without reading `crates/promises` or
`crates/ledger`. Its fleets follow the file formats, and owe nothing to `flexgate generate`.
[audit/README.md](../audit/README.md) has the commands.

## What is promised, and what checks it

| promise | source | check |
| --- | --- | --- |
| 1. Acknowledged versions are kept, and only increase | brief | `versions_are_kept` |
| 1. Nothing is acknowledged without a majority | brief | `writes_need_a_majority` |
| 2. One saved, unsuperseded version or the fallback; setpoints lie in the set | brief | `named_versions_are_sound` |
| 3. A missing or stale summary means a fallback of 96 equal pairs, with a reason | brief | `staleness_means_fallback` |
| Fallback never spreads to an area whose summary was current | brief | the same |
| 4. A schedule is durable, and every delivery is the same | brief | `schedules_never_change` |
| 5. Every result is reported, and the first stands | brief | `results_are_reported` |
| 6. No schedule mixes states of a tie | brief | `ties_agree`, and `plans_match_inputs` for the network that was really proved |
| 7. A replica catches up before it answers | brief | `replicas_catch_up`, and 1 and 4 after every disk is lost in turn |
| A fault costs time, never a right answer | brief | `results_have_causes`, `plans_match_inputs` |
| A fallback is the last setpoint followed, and a moved section counts once | brief | `fallbacks_hold_the_exchange` |
| Events play in order, faults really stop their target, and each gate yields one schedule | brief | `events_are_played`, `stopped_areas_are_silent` |
| A `ready` gate has the last weather. After healing, it has no fallback | brief | `plans_match_inputs`, `last_gate_is_clean` |
| A whole cluster comes back after every process dies | brief | the `majority` scenario |
| The history, report and summaries have the documented form and figures | brief, drills.md | `formats.py`, `timings_match_history` |
| A cycle starts from what the stores hold, and a tie's stores keep their charge | brief | once, by script |
| Input that changes nothing withdraws nothing | area.md | once, by script |
| Every process ends with the drill | drills.md | once, by script |

**Not checked here:** `fsync` and votes, which clients can't see; the physics of a certified set; the
3 s limit on failover, since the machine was overloaded; faults beyond kill, pause, cut, wipe and
rollback; and what operations.md and api.md promise about access, revocation, limits and backups.
`replicas_catch_up` relies on the drill's probes, and so on each replica's word.

`audit/test_check.py` falsifies a real record, and every check must catch at least one falsification.

## First pass

On builds from during development, with the machine's load at 80 to 350 on 32 cores. 19 drills, 21,643
calls and 131 schedules, on three and five replicas with 4 to 380 areas, broke no promise. Three of
them used outside sample areas and hard cases, one of those on the 1,354-bus PEGASE grid.

The checker raised one alarm, and was wrong. A tie switched between publication and the areas'
reports. Both passed and followed their setpoints, so those were their metered exchanges under the new
state, and their next fallbacks rightly did not move. The check now allows either state when a switch
falls in that window. It also first read `hit` as a list, which made the two fault checks vacuous.

By script:

- Over 16 cycles, 8 switches and 5 faults in areas, each battery's charge was followed through the
  areas' outputs. Every schedule kept it within its store. The tie's store came within 0.002 MWh of full,
  so a forgotten charge would have shown.
- An area with two ties, cut off or wiped while both switched, had the right fallback to 1 kW.
- SIGINT, SIGTERM, SIGHUP and SIGKILL left no process, also during start-up and with some paused.
- Drills also ran with no voltage band, read-only area folders, CRLF and unsorted events, overlapping
  faults on one process, one replica, an overloaded grid, an infeasible area and an exhausted forecast.

Two things may surprise. An `events.csv` of zero bytes is refused, while a header alone means no gate,
and no file means one. And a `ready` gate with no rows left doesn't wait its 10 minutes for an
infeasible area.

## Second pass

Ten drills on a later build (7,458 calls, 66 schedules) broke no promise. The same check raised the
same kind of alarm, in `ties --areas 24 --seed 25`. Two neighbours were down while their tie flapped
past publication. Back up, each verified its *fallback* under the new state, passed, and followed it.
When the tie moved back, both fallbacks moved by the section's load, and their sum stayed the same.
That is the rule of the last setpoint followed, which the check had applied only to named versions.
It now applies it to a fallback that passed too. The saved record was judged again, not played again.

A separate review agreed that the first check was wrong and the system right, but found the new check
weaker: any switch between the gate and the report admitted both states, even one that had settled
before the area verified. 12 of 312 corrupted fallbacks got past it that the first had caught. Now it
admits only the states possible between the area's `receive` and its `report`, and a test that fails
under the weaker form holds that. It also requires two neighbours' fallbacks to count their section
exactly once between them. Of 104 ways to add or drop a section in that record, it catches 98. Four of
the rest are in cycle 1, where it has no earlier setpoint to compare with.

## Final pass, at `1a19520`

Each drill was played once, and the checker was not changed. It found nothing in 11,864 calls and 68 schedules.

| scenario | areas | replicas | seed | calls | schedules |
| --- | --- | --- | --- | --- | --- |
| `leaders` | 12 | 5 | 11 | 619 | 11 |
| `majority` | 16 | 5 | 12 | 679 | 7 |
| `chaos`, on the hard cases | 18 | 5 | 13 | 1,089 | 9 |
| `rolling` | 24 | 3 | 14 | 722 | 4 |
| `ties` | 24 | 5 | 15 | 1,035 | 8 |
| `areas` | 16 | 3 | 16 | 642 | 7 |
| `chaos` | 40 | 3 | 17 | 2,120 | 9 |
| `calm`, on sample areas and PEGASE | 8 | 5 | 1 | 284 | 8 |
| `infeasible` | 4 | 5 | 1 | 58 | 3 |
| `empty` | 4 | 5 | 1 | 8 | 0 |
| `peak` | 380 | 5 | 18 | 4,608 | 2 |

The scripts for charge, two ties, signals and odd inputs gave the same outcomes as in the first pass.
In `peak`, the active scheduler was killed and the leader cut off at one gate while ties switched. That
schedule took 7.1 s to publish, and the next, with no fault, 1.1 s. It has several faults at once, so
it neither confirms nor refutes the 3 s limit for one.

## Fault tests that were replaced

| test | verdict |
| --- | --- |
| `test_a_killed_leader_is_replaced` | Stricter. It still kills the leader and requires another to lead, and adds the alarm, a new cycle and the return as a follower. The pipe only delays the restart. Its first form was never committed, so that is judged from [console.md](console.md). From the hidden config to the pipe, no assertion changed. |
| `a_section_that_moves_while_its_neighbours_are_paused_is_counted_once` | Stricter: the same events, and 1e-6 MVA for each area in place of 25% between them. A section counted twice or never would fail. It no longer compares the neighbours with each other; the audit's fleets, whose sections have one constant load, do. |
| `an_entry_acknowledged_before_its_sync_is_caught` | Stricter. It requires promise 1 in particular to be reported with the bug, and a clean run without it. Its first form is known only from [simulation.md](simulation.md). |
