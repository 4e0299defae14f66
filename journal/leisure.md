# An area's work beside its summaries

## The problem

In [the national day](national-day.md), later periods took 41% of a lone machine's storm and 58% of a pool's machine in the solve. Results took 5 s, where the limit is 0.6. A public fleet's third storm took 1.8 times the processor time of its first.

Figures here are from four cores of a machine that other work kept busy, so they are processor time, and equal work differs by up to a fifth. The fleets are `public_fleet.py --areas 40 --seed 7` and
`generate --areas 40 --seed 9157 --drill day --cycles 8`, drilled by `bench/cycles.py` under `perf`. Most drills ran once.

## Who needs later periods

No plant does. It follows `now.csv` and `running.csv`, which have only first periods, and holds its exchange if no schedule comes. So no area ever follows an old schedule's later periods, and they needn't be made cheap as they come near.
They are a forecast for whoever reads `devices.csv`. A pass rests on the verification's own blends, and not on this search.

The national profiles have no times in them, so these causes come from reading the code:

- The lull was counted from the last time that work had to queue. A storm's tail has fewer summaries than cores, so it counted as a lull. So did the wait for other machines, and the solve.
- After 30 s it took any gap, and the storm lasted 95 s.
- A batch of eight cheapest periods, and a slow search among blends, had no pause. Those take up to seconds, and a claim lapses in one.

| option | result |
| --- | --- |
| Check only eight periods after new input | Not built. `devices.csv` would end there for good, which weakens the manual |
| Wait while any summary is on the board | Not built. One slow area would hold up every small one on its machine |
| **A rush lasts until the work that it met is done.** A large area's whole day then waits a minute, and nothing starts while the gate is closed | Chosen. The work is still done in a quarter hour's idle middle, and never in cycles that follow each other closely. A machine that never queued behaves as before |
| **Make eight periods cheap** | Chosen, for areas over 100 buses |
| One prover for all later periods | Not taken. It gave 16% of a search that is now an eighth as long, and needs new trusted code |

The generated fleet, with cycles 25 s apart:

| the areas' CPU s | before | after | mostly from |
| --- | --- | --- | --- |
| A second storm, with the idle time after it | 62.8 | 48.4 | Both. The first took 32.2 and 30.4 |
| Two calm cycles | 19.5, 20.3 | 10.6, 11.8 | Eight cheap periods |
| Savings in those three | 13,947, 13,895, 13,826 | 13,960, 13,915, 13,850 | |

We didn't measure the waiting apart from the eight periods. With cycles back to back, as a drill has them on one machine, the old lull already kept this work out.

## The running period

After a storm, the setpoint was first sought among the old proof's blends. With Q(U) nothing ended that search. It is now left out where the input has changed by more than the proof's room, since mending and then `hold` follow anyway.
A verdict still tries every blend, so no result changes. On the public fleet, `verify_first` fell from 15% of two later storms' samples to 1.3%.

What is left is `hold`, where the setpoint is out of reach: about 6% of such a storm, and half of that in one area. We guessed that it spent its time on refusals. It doesn't: all of 630 blends in `trim` passed.
So we let `trim` [go by power flows, and judge only its last blend](alternatives/trim-by-flows.patch). That took 6 to 8% off all searches in two pairs of drills, which is under 1% of a storm, and we left it out.

## Verification

A calm cycle's verification took 32 ms an area on the generated fleet, and 11 on the public one. These are shares of its profile before the changes.

| ms, generated | what | now |
| --- | --- | --- |
| 8.9 | Reading the proved day, and comparing 96 periods with it | Gone. Summaries are cut to the enrolment, so the quick comparison always found other limits on the exchange. It now passes narrower ones, as the slow one did |
| 4.0 | Building the prover's tables, twice | Gone, with 1.8 more in each summary. That cut made a third model, and only two were kept |
| 12.6 | The first period's cheapest outputs | After the result, behind other areas' verifications. It costs one more proof, of the first blend |
| 5.9 | The blends of the periods that have changed | The same |

From publishing to the last result took 0.62 to 0.86 s on the generated fleet before, and 0.28 to 0.53 s after.

## What stands in the way

- A public fleet's calm cycle takes 2.2 CPU-s, where 0.5.0 takes 1.9. That is with the Q(U) curves taken out, since 0.5.0 finds no full summary for two areas that have them. Between publishing and the last result it is 0.43 against 0.65,
  and before the gate 1.7 against 1.3, which now includes choosing the last schedule's outputs.
- The public fleet's third storm takes 1.2 to 1.35 times the first's processor time, where it took 1.8. The aim is 1.15. A first storm has no outputs in force, and replacing those takes 0.15 of it. The storms' weather differs too.
- `Cheap::first` opens all 95 later pages for a sketch of the stores' needs, which is 1% of a generated storm. The outputs that stand could serve instead. We didn't try that.
