# An independent audit of the promises

The audit is model-written, from the requirements and the manuals, without reading `crates/promises` or
`crates/ledger`. Its fleets follow the file formats, and owe nothing to `flexgate generate`.
[audit/README.md](../audit/README.md) has the commands.

## What is promised, and what checks it

| promise | source | check |
| --- | --- | --- |
| 1. Acknowledged versions are kept, and only increase | requirements | `versions_are_kept` |
| 1. Nothing is acknowledged without a majority | requirements | `writes_need_a_majority` |
| 2. One saved, unsuperseded version or the fallback; setpoints lie in the set | requirements | `named_versions_are_sound` |
| 3. A missing or stale summary means a fallback of 96 equal pairs, with a reason | requirements | `staleness_means_fallback` |
| Fallback never spreads to an area whose summary was current | requirements | the same |
| 4. A schedule is durable, and every delivery is the same | requirements | `schedules_never_change` |
| 5. Every result is reported, and the first stands | requirements | `results_are_reported` |
| 6. No schedule mixes states of a tie | requirements | `ties_agree`, and `plans_match_inputs` for the network that was really proved |
| 7. A replica catches up before it answers | requirements | `replicas_catch_up`, and 1 and 4 after every disk is lost in turn |
| 1. A refused upload is removed, and an acknowledged one never | registry.md | `payloads_are_on_a_majority`, in `refusals` |
| 7. A replica has its payloads back before it answers | promises.md | `payloads_come_before_answers`, from the times of its files |
| An area follows only an acknowledged pass, and its output files agree | requirements, area.md | `outputs_match_schedules` |
| A stopped area holds up no other on its machine | area.md | `turns`, whose times are read by script |
| No single clock closes a gate early, or skips a cycle | scheduler.md | by script, with a live clock |
| 1. A copy that is wiped before its entry is proposed doesn't count | registry.md | the simulation's `a_copy_that_is_wiped_before_its_entry_is_proposed_does_not_count` |
| One wrong clock moves no entry's stamp | registry.md | the simulation's `one_wrong_clock_moves_no_gate` |
| An area raises an alarm when a passed schedule no longer fits | area.md | by script |
| A fault costs time, never a right answer | requirements | `results_have_causes`, `plans_match_inputs` |
| A fallback is the last setpoint followed, and a moved section counts once | requirements | `fallbacks_hold_the_exchange`, `first_fallbacks_are_the_plan` |
| Events play in order, faults really stop their target, and each gate yields one schedule | requirements | `events_are_played`, `stopped_areas_are_silent` |
| A `ready` gate has the last weather. Undisturbed, it has no fallback | requirements | `plans_match_inputs`, `ready_gates_are_clean` |
| A whole cluster comes back after every process dies | requirements | the `majority` scenario |
| The history, report and summaries have the documented form and figures | requirements, drills.md | `formats.py`, `timings_match_history` |
| A cycle starts from what the stores hold, and a tie's stores keep their charge | requirements | once, by script |
| Input that changes nothing withdraws nothing | area.md | once, by script |
| Every process ends with the drill | drills.md | once, by script |

**Not checked here:** `fsync` and votes, which clients can't see; the physics of a certified set; the
3 s limit on failover, since the machine was overloaded; corrupted payloads, which
`bench/campaign.py` plays; and what operations.md and api.md promise about access, revocation, limits and backups.
That reads are linearizable is checked only through its effects on the seven promises.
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

## After the speed work

A second model, which wrote none of the product, repeated the audit. It did read the registry's and the
area's code, to aim six new scenarios at what had changed. 32 drills on development builds, with 34,082
calls and 280 schedules, broke none of the seven promises. They and the reading found three defects.

| defect | how it showed | outcome |
| --- | --- | --- |
| An area that died between its pass and following it, and then got new weather, held its exchange with no alarm | A fallback was the setpoint of the cycle before, in `areas --replicas 3 --seed 106` | Holding is right. It now raises the alarm |
| One replica's clock, a day ahead, skipped a day of cycles | It stamped the gate, so no time seemed left to publish. Found by reading, then played with a live clock | The scheduler caps the stamp at the time that most clocks give |
| A meter reading was split by the state of the ties when it was declared, not when it was taken | A fallback was off by a whole section in 3 of 10 drills on 8 busy cores. `handovers` gave 21 and 5 such fallbacks | A drill's reading carries its ties. A live one from before a switch is not declared |

In `turns` on two cores, three quarters of 24 areas were stopped in mid-storm. The others had full
summaries within 4.4 s.

**The check of fallbacks, reviewed again.** Its window for a tie's state is right, and it found the third
defect. Of 214 ways to add or drop a section in five records, it caught 175. It had no earlier exchange
for cycle 1, so `first_fallbacks_are_the_plan` now compares that with the plan, which makes it 193. The
other 21 are in cycles 1 to 3.

It also took every pass to be followed, which the first defect disproved. It now admits the earlier
exchange too, but only if the area received and reported that schedule twice, with new input or a lost
disk in between. A separate review accepted that. The saved record was judged again, not played again.

`results_have_causes` let any weather since the last gate excuse a failure, so in a storm it excused
all of them. The input must now differ from the one that was proved.

## Final pass after the speed work, at `8360eb9`

Each drill was played once. 25 drills, with 29,332 calls and 217 schedules, broke no promise. They
include the three seeds that had shown the wrong fallback.

| scenario | areas | seeds on five replicas | seeds on three |
| --- | --- | --- | --- |
| `leaders`, `rolling` | 12, 16 | 411 | 414 |
| `majority` | 12 to 16 | 412 | 425 |
| `areas` | 16 to 24 | 426 | 416 |
| `ties` | 24 | 415 | 304 |
| `chaos` | 24 | 305 | 413 |
| `refusals` | 24 | 301 | 417 |
| `disks` | 16 | 418 | 419 |
| `elections` | 12 | 420 | 421 |
| `handovers`, on two cores | 24 | 402 | 1 |
| `turns`, on two cores and sample areas | 24 | 403 | |
| `updates`, once on samples and hard cases | 8 to 16 | 422 | 404 |
| `calm`, `empty`, `infeasible` | 4 to 8 | 423, 1 | 424 |
| `peak`, on ten cores | 380 | 430 | |

`bench/campaign.py --seed 8001 --drills 9 --buses 30-60` passed, and so did simulation seeds 600,000 to
602,999. In `peak`, the gate that lost its leader and its active scheduler was published in 2.1 s. Of
12 live gates with one replica's clock a day ahead, that replica stamped four, and none was skipped.
Drills have no live meter, so only a unit test covers that half of the third fix.

The checker raised one alarm, in `elections --seed 420`, and was wrong. One payload's file was dated
1.6 s after its replica first served. But the folder that held only that file was created during
recovery, and the file's date is 1 ms after a cut between two replicas healed: a held-up copy had
written it again. `payloads_come_before_answers` now excuses a file dated within 0.2 s of the end of a
cut or pause that spanned its acknowledgement. The saved record was judged again, not played again.

The new falsification `hold_after_a_restart_with_no_new_input` went uncaught once. Its area was killed
before it had saved another summary, so the earlier exchange was rightly possible. It now uses an area
that surely has, and it fails if a restart alone is let excuse a hold.

## Fault tests that were replaced

| test | verdict |
| --- | --- |
| `test_a_killed_leader_is_replaced` | Stricter. It still kills the leader and requires another to lead, and adds the alarm, a new cycle and the return as a follower. The pipe only delays the restart. Its first form was never committed, so that is judged from [console.md](console.md). From the hidden config to the pipe, no assertion changed. |
| `a_section_that_moves_while_its_neighbours_are_paused_is_counted_once` | Stricter: the same events, and 1e-6 MVA for each area in place of 25% between them. A section counted twice or never would fail. It no longer compares the neighbours with each other; the audit's fleets, whose sections have one constant load, do. |
| `an_entry_acknowledged_before_its_sync_is_caught` | Stricter. It requires promise 1 in particular to be reported with the bug, and a clean run without it. Its one seed lost the bug when clients' retries changed, while 13 of 20 seeds showed it. It now plays all 20: each must be clean without the bug, and five must show it. Its first form is known only from [simulation.md](simulation.md). |
| `an_area_with_no_feasible_day_falls_back_once_a_ready_gate_has_waited_its_limit`, `an_area_whose_network_changes_after_publication_reports_a_failure_and_holds` | Stricter. The same events and assertions, with 30 s in place of 120 s before a drill counts as stalled. The first also requires a `ready` gate to wait out its limit. |
| The simulation | Stricter. It has the same seeds and faults, and also checks a joining replica's payloads. Its stand-in area finishes a full summary at the same time as before, and a coarse one up to 0.1 s sooner. Its scenarios moved to a folder unchanged. |
| The `slow` event | The same on an idle core, and **lighter** on a busy machine: it multiplies processor time, so waits for a core no longer count. No check of a promise rests on it, but straggler figures from before and after can't be compared. |
| `summaries/updates.rs`, which is no fault test | **Weaker** than its first form in one way: the mean loss of 0.1% is over six areas of 100 buses together, not for each of 150. The floor of 98% on any period and the count of periods to prove were restored. |
| `a_reading_from_before_a_switch_is_not_declared` | Stricter. Two tests of a live area and a real replica replace it, with the watch held up: the earlier reading is not declared, and a later one is. |
| The ledger's model, and the simulation's stand-in area | Stricter. The model has two more reports, and requires each to be verified under the ties in force. |
| `a_backup_that_meets_a_damaged_payload_fails` | As strict. It damaged any file, which could be an unused upload that no backup copies. It now damages a named summary. |
| `two_starting_replicas_wait_for_a_dead_one_until_an_administrator_overrides` | As strict for what is promised. It waits 2 s first, since it takes away three disks of five, and a new summary could be on only those. |
| `test_it_passes_over_addresses_that_fail` | As strict. Its nine dead addresses are a bound port that doesn't listen, in place of socket paths. |

## Races around a tie's switch

`chaos --areas 16 --replicas 3 --seed 77` on `8199bcd` gave one wrong fallback. The race was too rare there to
test a fix, so the `races` scenario now switches ties, and stops their neighbours, within moments of each step
of a cycle. `ready_gates_are_clean` now covers every undisturbed `ready` gate, where it had covered the last.

| defect | how it showed | fix |
| --- | --- | --- |
| An area that was cut off or paused took its watch's held-up answer, and verified with a tie's old feeder | Its next fallback was off by the section, in seed 77 and twice in `races --seed 1003` | A report names the revision of the ties, and the ledger refuses a stale one |
| In a drill, a section moved before its old feeder had written down its store's charge. The new feeder saw that up to 0.5 s later | It withdrew just after a `ready` gate, in 1 of 59 runs of the tests' drill and in `races --seed 1004` | A `ready` gate also waits for the section's charge |
| A summary could be saved before the exchange that preceded it was declared | Found by reading | A summary waits for the declaration |

Before the fixes, 2 of 4 `races` drills had a finding. After them, 27 of 27 had none, and nor had five of
`chaos`, seed 77 included. Every scenario was then played on seeds 2,000 to 2,045, with 48 areas in `peak`:
46 drills, 52,683 calls and 625 schedules, with no finding. After the changes to the registry's reads and
to its count of copies, 12 more drills, 20 campaign drills and 400 simulation seeds had none. Nor had 13
drills on a later build, with the faster prover. The machine's load was 45 to 150 on 32 cores.

One case remains, which [area.md](../docs/area.md#live-inputs) states. If news of one tie's two switches arrives
in the wrong order, a live reading from between them is off by the section until the next. Drills have no live meter.

## Falsifications that depended on the run

`lose_a_version` failed once in CI. It dropped an area's last saved version, and the checker rightly found nothing.
In 3 of 59 records that version was for the cycle after the last gate, and its call was the last line that the area wrote:
the drill had ended before the answer. No history line was lost. Each other falsification was then read for the same fault.

| falsification | it assumed | now |
| --- | --- | --- |
| `lose_a_version` | The last saved version was acknowledged | It drops the last acknowledged one |
| `count_a_section_twice`, and its form after a settled switch | A killed area is on fallback at the next gate. In 3 of 173 records it had saved a summary first | It writes the fallback itself: the last setpoint, plus the section again |
| `follow_other_setpoints` | An area followed a named version at one of the last two gates, of which one didn't wait | The drill ends with two `ready` gates |

A separate review found them as strict or stricter. Every check and falsification then held on 173 new records from two
builds, made on one core, on two, and on a busy machine's 32. In 10 of them the old `lose_a_version` would have failed.

The whole Rust suite then ran nine times under that load, four on two cores and five on six, and the tests that
start processes or open sockets ran 21 to 149 times each. None failed. Two test rigs freed a port before their server
bound it, which reading found, and they now keep it bound. `hosts_that_share_only_a_start_time_play_a_storm` still needs its
commands to start within 3 s, and the deployment test still allows two late withdrawals at most.

## Final pass after the last fixes, at `8b8dbb4`

Each drill was played once on the release build, and the checker was not changed. The machine's load was 23 to over 100 on 32 cores.

| what | seeds | count | findings |
| --- | --- | --- | --- |
| Every scenario, on three or five replicas with 4 to 380 areas | 5,000 to 5,045 | 46 drills, 56,008 calls, 625 schedules | none |
| `bench/campaign.py --seed 5000 --drills 20 --large 32 --buses 30-60` | 5,000 to 5,019 | 20 drills | none |
| The simulation | 5,000,000 to 5,002,999 | 3,000 seeds, 27,928 schedules | none |

The checks made by script were not repeated. The other changes to tests since `f83ce52` weaken no fault test.

| test | verdict |
| --- | --- |
| The optimiser's `monolithic.rs`, which is no fault test | The old form was wrong: it compared the bound with the optimum of another linearisation than the documented one. On the same fleets, the bound must now be under its own model's optimum to 1e-8, where it was 1e-6. It may exceed the published linearisation's optimum, by 0.2% of the savings at most. |
| The registry's API tests, and the simulation's world | As strict. Calls gained the ties' revision, and simulated replicas gained running clocks. |
| `clocks.rs`, `slow_disks.rs`, and the wiped copy in `payloads.rs` | New. |

**The count of copies, read in full.** The boots are noted before any copy is sent, and the leader refuses an entry
if it knows others. If it learns of a start only afterwards, the entry precedes its next ballot in the log, or is never
committed. The starting replica can then join before that entry commits, but its first sweep waits for a linearizable
read and so includes it. Until then `payloads_missing` is above 0, so that figure, and not joining, shows that a wipe is repaired.

## A model's audit of the changes since `fc1ba1d`

The auditor wrote none of the code that it judged. It did write the fixes below, which another reviewer was asked to read.

| further promise | source | check |
| --- | --- | --- |
| Outputs are true to the newest input, or withdrawn with an alarm, through any fault of a running area | area.md | The drill's replay, once faults have healed. During a fault, by script |
| Outputs end early only after new input, with a warning. A pass on unchanged input isn't withdrawn | area.md | `outputs_match_schedules` |
| Bad input harms only its own area, and the next right input wins | area.md, drills.md | `bench/campaign.py --bad-input`, and the simulation's `--bad-input` |
| A fallback is the last setpoint followed, now that it comes through `meter.csv` | drills.md | `fallbacks_hold_the_exchange` |

| finding | cause | fix |
| --- | --- | --- |
| An area that restarted while cut off left outputs in force that a new forecast had put 63 MW out of reach, with no alarm, for as long as the cut | The guard waited for the registry's word on the ties. The replay looks only after healing | It withdraws them after 3 s, and writes them again once it can verify them |
| On a full disk, the same outputs stood too | A withdrawal is itself a write | Files that can't be replaced are removed |
| Such outputs stood for 13 to 47 s after a plain restart | A hopeless search, [already fixed](live-inputs.md) | Confirmed: 0.5 s on the same fleet |
| `races` seeds 1 and 2 had six fallbacks that were a period old | The drill. An area rightly passes over a reading from before a switch, and a real meter would then be read again | The drill reads it again, with the section moved. The same seeds then had none |
| The audit took a setpoint's ties from before its report | The rule, by reading. An area aims at the setpoint under the ties that it has when it follows | The window ends when the meter first showed it, by `history/*.metered`. That is wider by the time between the two |

| changed test | verdict |
| --- | --- |
| `news_of_a_switch.txt` | **Weaker**, and restored. Older news now disputes a tie by design, but nothing checked that the section then counts once. |
| Promise 3's excuse after `absurd` | **Weaker**, and narrowed. It excused an area's real summaries too, at any time. It now covers those sent between the event and the next healing. |
| `outputs_match_schedules` | **Weaker**, and restored. Any new input excused any shortening. The area must now have warned of that very period. |
| `payloads_come_before_answers` | **Weaker**, and restored. A record's time is the replica's own, so a clock set back hid a late copy. The offset is now taken out. |
| `a_pass_is_followed_archived_and_verified_again` | **Weaker**, and restored by a test of its own: it had lost the pass that no longer fits after a restart. |
| `hold_after_a_restart_with_no_new_input` | Stricter: 0.02 MW off is caught. It still fails if a restart alone is let excuse a hold. |
| `an_area_whose_network_changes_after_publication_reports_a_failure_and_holds` | As strict. Free Q is what it ran with before, and it still asserts that the setpoint left the plan. |
| The simulation's probes, verdict, payload scenarios and two tests of damage, and `replicas.rs` | As strict. They look for records in place of files. A damaged index would count as holding everything, but no simulated fault damages one. |
| `the_longest_alive_scheduler_is_the_active_one` | Stricter. It finds a scheduler's death to 0.1 s, where it was 0.5 s. |
| The scheduler clock's deadline and skip | As strict: the same instants, as times in place of spans. |
| An area's old charge, its coarse summary and its turns | As strict for what is now promised. An old charge idles one battery, which has its own test. Standing aside went with its test. |
| The drill's other fault tests | Unchanged, and on the plain kind of area as before. |

On generated fleets, the audit's checks of fallbacks don't apply, since they assume its own section's load. Nor does it know
`absurd`, noisy charges, or the apostrophe that `generate` puts before a negative value in `events.csv`.

### The pass after the last fixes, at `b164925`

Each was played once, on the dev build and eight cores of a busy machine.

| what | seeds | count | findings |
| --- | --- | --- | --- |
| 14 scenarios, on three or five replicas with 4 to 16 areas | 9,501 to 9,515 | 15 drills, 8,772 calls, 166 schedules | none |
| `generate --areas 60 --drill faults --cycles 3`, of realistic areas, judged by both checkers | 951 | 933 calls, 236 sets of outputs | none but the apostrophe |
| `bench/campaign.py --bad-input --areas 10` | 9,501 to 9,508 | 8 drills, 624 sets of outputs | none |
| The simulation, plain and with bad input | 100 each from 9,500,000 and 9,550,000 | 2,203 schedules | none |

On earlier builds with the meter's fix, 42 more scenario drills (29,371 calls), 20 campaign drills, three of 20 to 64 realistic
areas and 500 simulation seeds broke no promise.

**Not checked:** 380 areas, several machines, the release build, live gates, the physics of a certified set, upgrades,
backups, access and the console. No drill yet judges the outputs in force while a fault lasts, so only unit tests guard the first two fixes.

## A model's audit of the changes since `22fb6b9`

The auditor wrote none of the code that it judged, but for the two fixes marked below.

| further promise | source | check |
| --- | --- | --- |
| A standby that has only fetched summaries can publish, and a packed schedule keeps every bit on a replica that copied it | scheduler.md, promise 4 | `standby` |
| A coarse summary that an early gate names can be verified, after a kill too | area.md | `early`, on sample and strained areas |
| The last of several files is the one in force, however they arrive | area.md | `bursts` |
| A cycle that goes on from the last one's work rests on the newest input | area.md | `onward` |
| A search by looser flows gives no output that breaks a limit | area.md, summaries.md | The drill's replay, and `referee safety` |
| What 0.1.0 stored still opens, and its proofs still check | the changelog | The upgrade below, and 101 of its summaries |

| finding | cause | fix |
| --- | --- | --- |
| A new scheduler couldn't have published to old replicas, which the upgrade steps asked for | Packed schedules. Found by reading | Schedulers are upgraded with the replicas |
| `check` refused 4 of 101 summaries from 0.1.0 | A second allowance for rounding in the outer bound | It is gone, and evidence 4 has a slack of 10⁻⁵ of the polygon's size |
| It then still refused 3 of 354 archives, which share one period | One facet in 11,700 periods was 1.3 kVA tighter than the fresh bound. No other was over 0.1 kVA. Why the two searches parted is not known | A careful pass is aimed at such a facet. The auditor's, with the slack unchanged |
| The default drill reported a lower bound of −1,816,750 for a cost of 156,878, in 5 of 26 cycles | The solve ended with only its floor | Fixed in the optimiser: 0 of 16 cycles |
| `explain --cycle 1` said that no gate from cycle 1 on had put an area on fallback, when later ones had | It had looked at one cycle | It says so. The auditor's |

The Python checker raised seven alarms in two bad-input drills, and was wrong: it knew neither `heal` nor a `clock` event aimed at
`leader`. Its own scenarios have neither. It now reads both, which a separate review found as strict. The records were judged again, not played again.

| changed test | verdict |
| --- | --- |
| The fault tests of the drill, registry, scheduler and simulation | Unchanged. A drill whose gates all wait now makes a coarse summary only for a full one of over a minute, so `early` covers those |
| An area's turns and pace | As strict. Claims rank by time in place of buses, and their leases can't lapse in a slow test. The rule for more threads changed, and its test with it |
| `each_role_may_make_exactly_the_documented_calls` | The same assertion, read from a table that is now by role. The auditor made this change |
| `classes.rs`, `steadiness.rs` and `processors.rs`, which are no fault tests | The same limit in MW; an exact count of threads in place of a range; two more kinds of area |

### The pass after the last fixes, at `de5dbab`

Each was played once on the release build, on two to four cores of a busy machine.

| what | seeds | count | findings |
| --- | --- | --- | --- |
| All 21 scenarios with 4 to 96 areas, and ten generated drills with 10 to 48 realistic areas, five of them with bad input | 13,001 to 13,047 | 34 drills, 26,726 calls, 270 schedules, 6,729 sets of outputs | none |
| The simulation, plain and with bad input | 200 from 13,000,000 and 100 from 13,100,000 | 3,122 schedules | none |
| The exchange of 0.1.0's deployment guide, with eight areas, upgraded while it ran. A replica was killed as it started, and then each lost its disk | | 41 schedules audited, 16 of them 0.1.0's | none |
| `reprove` on the archives of two such upgrades, and `check` on summaries from 0.1.0 | | 732 and 101 | none |
| `check` with AVX2 and with no vectors, of full and coarse summaries made with AVX-512 | | 144 | none |
| `referee safety --series 4` on 15 sample, strained and hard areas, with real and ample stores | | 24,384 points | none. A 16th area has no feasible day, and is refused |

The same drills and simulation at `584c8ec`, on seeds from 12,001 and 12,000,000, broke no promise either. On generated fleets the Python checker
judges the seven promises, the formats and the replicas' disks, and leaves the rest to the drill's own.

**Still seen:** on the audit's three-bus grid with 24 sample areas, which is overloaded on plan, most solves end `Stopped`, within 1.2% of their bound.
Under early gates a few had a bound over 10% below the cost. At `22fb6b9` some ended so too.

**Not checked:** 380 areas, several machines, gates on a real quarter-hour and so an area's forecast of the gate, inputs on a network file system,
coverage, restoring a backup, access rules beyond their test, and outputs while a fault lasts.
