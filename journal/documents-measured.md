# The main job on documents, measured

Inputs became numbered documents, and outputs became least-cost. A model that wrote neither change checked whether the main job still runs, and whether its cycle is any slower than on 0.5.0.

**The answers are right, but the cycle is slower after the gate.** A storm as a whole shows no clear change. The calm cycle after it took 39% and 73% longer in the two quiet pairs of runs.

## The 380-area drill

Release builds of 0.5.0 (`28777fa1`) and `0d175fab` ran in turn on a 32-core AMD EPYC virtual machine, three times each and with no warm-up:

```sh
flexgate generate --areas 380 --seed 1 --out fleet     # both commits write the same files
flexgate drill fleet --out out --patience 120
```

That is one storm and one calm cycle. `generate` has no script of three storms and a calm cycle, so repeated storms were not timed.
In each run of the newer commit, all 300 forecasts were answered as documents.

The runs are in the order in which they ran. The host starved the first pair, as the last row shows, so those two say little.

| seconds, unless named | 0.5.0 | new | 0.5.0 | new | 0.5.0 | new |
| --- | --- | --- | --- | --- | --- | --- |
| storm: `cycle_s` | 52.07 | 26.68 | 22.19 | 23.90 | 20.36 | 18.72 |
| its last summary saved | 39.13 | 22.18 | 19.19 | 19.28 | 17.90 | 14.75 |
| its `gate_to_published_s` | 5.91 | 1.17 | 1.05 | 1.01 | 0.88 | 0.75 |
| its slowest verification | 3.80 | 3.31 | 1.51 | 3.47 | 1.40 | 3.05 |
| its `gate_to_verified_s` | 12.47 | 4.50 | 2.88 | 4.52 | 2.30 | 3.82 |
| calm: `cycle_s` | 24.22 | 12.37 | 6.72 | 11.60 | 6.08 | 8.44 |
| its last summary saved | 13.38 | 6.41 | 3.44 | 5.37 | 3.12 | 4.03 |
| its `gate_to_published_s` | 5.94 | 2.87 | 1.10 | 2.63 | 1.06 | 2.06 |
| its slowest verification | 3.21 | 3.00 | 2.12 | 3.50 | 1.84 | 2.19 |
| its `gate_to_verified_s` | 10.83 | 5.95 | 3.27 | 6.22 | 2.95 | 4.40 |
| the areas' CPU in the whole drill | 1,705 | 1,718 | 1,251 | 1,520 | 1,211 | 1,227 |
| the areas' peaks of memory added up, GB | 34.0 | 32.2 | 30.8 | 31.8 | 31.0 | 31.4 |
| the cores' wait for their host | 2,269 | 702 | 31 | 10 | 4 | 0 |

No run had an area on fallback, a coarse summary, a failed or unverifiable result, a crash or a broken promise. Each replayed 760 to 764 sets of outputs, and none was wrong.

The storm's summaries, which follow the documents' arrival, are no slower. The loss is in the slowest verification, which takes twice as long, and in every stage of the calm cycle.
The likely cause is the search for least-cost outputs, which goes on for later periods while the next cycle's work needs the cores. That is a guess: no run had one change without the other.
0.5.0 itself is slower here than the 14 s of [the benchmarks](../docs/benchmarks.md), so compare only within this table.

## A pair's cycle

Release builds of 0.5.0 and `73cb5446` ran in turn, three times each. Each of 24 areas had a standby, and all processes shared four cores of the same machine:

```sh
taskset -c 0-3 bench/standby.py calm --areas 24 --seed 1069 --flexgate PROGRAM
```

| seconds, unless named | 0.5.0 | new | 0.5.0 | new | 0.5.0 | new |
| --- | --- | --- | --- | --- | --- | --- |
| storm: `cycle_s` | 34.1 | 9.5 | 52.5 | 9.1 | 39.2 | 8.9 |
| calm: `cycle_s` | 24.0 | 3.8 | 21.8 | 4.0 | 25.6 | 4.3 |
| the active copies' CPU | 123 | 67 | 155 | 66 | 134 | 69 |
| the standbys' CPU | 61 | 6 | 73 | 6 | 65 | 6 |
| the machine's load average | 67 | 100 | 83 | 142 | 115 | 136 |

No run had a fallback, a coarse summary or an unverifiable result. **The pair's cycle was no slower, but don't quote the ratio.** Other work shared those cores, and the areas' CPU time on 0.5.0 grew with the run's length.
Its idle processes probably used much of the four cores, which wasn't profiled. A first trial of 0.5.0 alone, with 12 areas of another seed, took only 7.9 and 4.8 s. No pair was timed on a quiet machine, or with a gateway.

A repeat with `689913c7` was given up at a load of 140 to 210. 0.5.0 didn't finish within 170 s, and the one finished run of the new program took 32.7 and 11.5 s.

## A live exchange of SimBench areas

This ran on `0baabcde`, on seven shared cores. The twelve grids are `1-MV-{rural,semiurb,urban,comm}--{0,1,2}-sw` of `simbench` 1.6.3, imported with `--flexible`.
Their series from 30 May 2016 were dated to the present, with stated errors of 5% for load and 10% for sun.
Five replicas, two schedulers with `[clock]`, and the areas were set up as [the deployment guide](../docs/deployment.md) and [the area's guide](../docs/connecting.md) say. One area had a standby.

Before each of three gates, every area got a meter reading, and charges if it had batteries. Half came by `PUT` and half by folder, and the pair's went to its standby at two of the gates.
Before the first two gates, ten areas also got a forecast: sun at 60% and then 35%, wind at 125% and then 70%, and load at 110% and then 120%. `admin close` closed each gate as soon as the summaries were in.

| check | result |
| --- | --- |
| Answers | All 80 were 200, within 0.25 s. So were 40 retries of the same bytes |
| From a storm's first document to its last full summary | 2.3 s and 1.0 s |
| Results | All 36 passed |
| `audit --proof` | All 35 scheduled summaries were proved again from their archived inputs |
| Fallbacks | **One of 36**, described below |
| pandapower 3.5.6, on 93 periods of all areas after both storms | No voltage limit was broken, the fullest line was at 93%, and the exchange missed its setpoint by 0.0023 MW at most |
| The same outputs under each area's previous forecast | Each of the 20 updates missed by 0.44 to 5.3 MW, so the schedules rest on the new forecasts |

The power flows held the medium-voltage busbars at the middle of the band, with no forecast error. They don't check the transformers, the exchange's Q or the stores' energy.

The second storm also changed the first cycle's period, which was scheduled but had yet to start. Four areas could no longer reach that setpoint, and raised the alarm that the manual promises.
The made-up meter readings left out the batteries and any losses, and some areas warned that the meter contradicted the forecast.

A second run let the clock close the first gate, and all twelve results passed. Its next two gates had no fallback. Its outputs were not put through pandapower.

### The fallback

`urban--2` saved a full summary on its new forecast 87 ms before the second gate, which closed "with 0 areas on fallback". The schedule had it on fallback all the same, with no alarm, finding or line in a log.
Its fallback passed verification, and it was scheduled again at the next gate.
It was then still mending the first cycle's outputs for the new forecast, and 2 ms before the gate it logged that a store's energy ended them early. The registry's timeline shows that it withdrew the summary 20 ms after the gate, since its input had changed. The mended outputs probably moved its stores' projected charge. [That cause](bugs/later-periods-move-first-outputs.md) was later reproduced and fixed.

## The scripts of earlier finds

Testers' 18 scripts for lost deliveries and wrong answers ran on `0baabcde`, with and without `--control`. Each time 17 held.

Four of them put a plain name into a running area's folder, which is now refused, so they no longer reach their fault. Their ports ran on `7b2a0db8`, and all held both ways.

| script | as it was written | its port |
| --- | --- | --- |
| `linked-switch-is-lost` | Says BUG, as does its control, because it doesn't know the refusal | The registry got all twelve switches |
| `deaf-area-loses-switch` | Holds only by the refusal | The same, with `--deaf` |
| `replaced-folder-goes-unread` | Holds only by the refusal | The document gets 200 |
| `chmod-seals-cut-list` | Holds only by the refusal | The cut list is refused, and the area holds |

Two others hold with a cost. In `zero-forecast-outranks-meter` the area warns, but the line stays at 150%. In `narrow-supplies-slow-solve` the schedule comes in time, with 32 areas on fallback.

Those 18 gave the same verdicts on `73cb5446` and `689913c7`, both ways, on two cores each. The four ports held both ways on `98b2a093`.
`narrow-supplies-slow-solve` published after 7.6 s against 2.4 s with wide supplies, and on a starved machine after 23.7 s against 7.9 s. So a clash still triples that time.

## Quirky files

The testers' 47 areas and 9 transmission grids gave their expected answers or refusals on both of those commits.

On `73cb5446`, an area's nine kinds of file and a scheduler's nine were each written again in 23 to 64 ways, as spreadsheets and editors save them. None was misread, and each refusal named its cause.
The summary, the fallback or a study's schedule was compared with the original's. For `charge.csv` and an area's `ties.csv` only the answer and the first's warnings were.
The sample `charge.csv` itself showed [two-readings-idle-store](bugs/two-readings-idle-store.md).
