# Earlier figures

These stood in the manual until 0.6.0, and are kept as they were written. They describe earlier code. [The figures of 0.6.0](figures-0.6.0.md) replaced some, and the rest were not measured again.

## The main job

### The gate cycle on one machine

`bench/cycles.py --storms 1` updates 300 of 380 generated areas at once, closes a `ready` gate, and runs one
more cycle. Five replicas, two schedulers and every area share 32 virtual cores, and outputs are written. The gate waits for every area, so none makes a coarse summary.
`00692e1` and release 0.3.0 (`59979ae`) ran in turn on each `--fleet`, three times each. No area failed verification.

The first fleet is 0.3.0's `generate --areas 380 --seed 1`, with forecast errors of 5% for load and 10% for sun. The second is the same with none.
A model that hadn't seen the code wrote the third's generator, which isn't in this repository. Its areas state errors, and nothing was tuned to them.

| seconds, unless named | with errors | no errors | the same on 0.3.0 | other networks |
| --- | --- | --- | --- | --- |
| storm cycle | 13.8 to 14.4 | 12.6 to 13.1 | 18.0 to 19.9 | 9.8 to 10.4 |
| its last summary saved | 12.1 to 12.6 | 11.0 to 11.4 | 15.5 to 17.3 | 8.3 to 9.1 |
| its gate to published | 0.73 to 0.81 | 0.75 to 0.82 | 0.79 to 0.98 | 0.54 to 0.57 |
| its gate to the last result | 1.6 to 1.8 | 1.5 to 1.9 | 2.3 to 2.5 | 1.1 to 1.2 |
| next cycle | 4.1 to 5.0 | 3.7 | 6.3 to 7.6 | 2.9 to 3.1 |
| the storm's share of the provable savings | 99.98% | 99.98% | 99.97 to 99.98% | 99.98% |
| the areas' peaks of memory added up, GB | 28 | 26 | 27 | 24 |

No area fell back or was refused. On the other networks, none of 0.3.0's three drills had ended after 130 s, start-up included, where the newer commit's took 41 s at most.
0.3.0 refuses at least one of those networks, and each of its gates waited up to 30 s for that. It was not run with errors here, but was [on many machines](../docs/figures/many-machines.md#forty-operators).

Weak feeders and street grids, which are the slowest areas, now take [up to a third longer](cautious-sets.md#what-it-all-costs) than in these runs.

**The goal of 3 s is missed by far.** Most of a storm is areas computing. The journal has the rooflines of
[the tracer](levels.md) and [the proof](laterals.md), and [the times of earlier releases](releases.md).

Against 0.3.0, the sets' summed area is 13% larger with errors, 0.3% smaller with none, and 2% larger on the other networks. No area of those lost over 1.2%.
That is for every eighth period of 23 or 24 areas of each fleet, at `eb012f9`, from the facets' reach in 48 directions. Another generator's fleet lost 1%.

The other pages' times were measured on 0.2.0 or before, unless they name a later commit.

### Against 0.5.0

`bench/cycles.py --storms 1 --no-quality` ran 0.5.0 and `c6e8b853` in turn on 32 cores, on the 380 areas of 0.5.0's `generate --seed 4242`. The host was busy, so compare these only with each other. No area fell back or failed verification.

| seconds, in each of three runs | 0.5.0 | `c6e8b853` |
| --- | --- | --- |
| storm cycle | 29.4, 28.0, 26.6 | 31.3, 29.9, 25.8 |
| its gate to the last result | 2.2, 2.1, 2.0 | 3.2, 2.7, 2.6 |
| calm cycle | 7.3, 6.3, 6.4 | 6.2, 6.0, 5.8 |
| the areas' private memory at the peak, GB | 18.4, 17.4, 17.2 | 16.2, 16.2, 16.1 |

The newer schedule saved 5.1% less. It keeps room for the areas' errors, which 0.5.0's doesn't, but that was not shown to be the cause.

### Coverage

`bench/worst_periods.py AREA...` has [the referee](../tools/referee/README.md) judge summaries with ample energy. An area's true region is all the exchanges
that its network can carry in a period, and coverage is the certified share of that region's largest convex part. The table has the worst of each area's two or four reference periods.
The error is `error_mva` over the region's diameter, in all 96 periods. These areas are not part of this repository. Each figure is one run, and any small change of input can move a strained area's coverage by 0.01 or more.

| area | coverage | greatest error | median error |
| --- | --- | --- | --- |
| required | 0.95, and 0.98 for the first row | 10% | 5% |
| `tiny`, `rural`, `meshed`, `urban` | 0.981 to 0.987 | 2.1 to 3.1% | 1.7 to 2.2% |
| `mixed-stores` | 0.989 | 3.3% | 1.9% |
| `simbench-day` | 0.983 | 4.6% | 2.0% |
| `city-mesh` | 0.976 | 10.0% | **6.7%** |
| `long-lv` | 0.969 | 5.8% | 3.4% |
| `weak-feeders` | 0.968 | 5.6% | 4.8% |
| `wide-band` | 0.963 | 7.1% | 4.4% |

With real stores the boundary has fewer points, which costs 0.5 to 0.8% more.
Weaker areas than these exist: a187 of `generate --areas 380 --seed 1` keeps about **0.90** (`tests/bugs/certify/worst-area-too-cautious.py`).

`referee safety` found no unsafe point on `long-lv`, `weak-feeders`, `wide-band` or a187. It last judged the others at `eb012f9`, and found none.

## An area

Means for an area, from three runs of a storm and a calm cycle (`bench/cycles.py --storms 1`) on `generate --areas 380 --seed 1`. They are of commit `dde5e6cb`, on a quiet AMD EPYC virtual machine
with all 32 processors at work. A summary that runs alone takes about two thirds as long.

| phase | processor time, ms |
| --- | --- |
| From a new forecast to the gate | 1,230 to 1,400 |
| From a schedule's publication to the last result | 66 to 77 |
| From there to the next gate, with no new forecast: the day's outputs, and a summary with one or two new periods | 73 to 84 |

An area's memory peaks at 76 MB in the mean, and at up to 460 MB. Of that, 24 MB are the program's pages, which all areas on a machine share.

### A standby

`bench/standby.py` strikes the active machine 2 s into a storm, and closes a gate 30 s later. Both machines and the rest of the cluster shared 8 cores of an AMD EPYC.
Each ran three times.

| 70 areas of 500 to 3,000 buses | to the standby's last outputs | on fallback at that gate | coarse | `unverifiable` |
| --- | --- | --- | --- | --- |
| Killed | 11.3 to 11.8 s | 0 | 23 to 52 | 0 |
| Paused | 10.6 to 11.3 s | 0 | 49 to 70 | 0 |
| Cut off | 11.0 to 11.5 s | 0 | 23 to 65 | 0 |

With 26 areas on 3 busy cores, one wipe took 9.1 s, with no fallback, gap or `unverifiable` result, and 25 areas coarse.
Two elections in the same storm moved no area. A handover in it took 15 to 20 s, with no fallback at the gate after it.
One area's new forecast leaves its schedule impossible, so either copy withdraws those outputs.

With a standby, the storm's last summary took a median of 16.2 s, against 15.2 s. The three runs were 6%, 7% and 20% slower.
The active copies used 1% to 3% more processor time, and the standbys 12 to 21 s in all.

## The tracer

These are milliseconds of processor time for a day, from `perf record flexgate summarize --threads 1` at `a6c443ab`, with AVX2. Each is the median of three runs, with the worst in brackets.
The machine was an overloaded 32-core AMD EPYC VM, which moves times by a factor of two.

Each area is the first of its kind in 0.3.0's `generate --areas 380 --seed 1`, with forecast errors. The summariser's example `work` counts the steps.

| area | buses | loops | steps | tracer | whole summary |
| --- | --- | --- | --- | --- | --- |
| a001, radial | 2,767 | 0 | 718 | 323 (328) | 984 (1,139) |
| a004, rings | 1,358 | 27 | 527 | 324 (354) | 1,239 (1,251) |
| a011, congested | 2,584 | 0 | 837 | 417 (440) | 1,319 (1,362) |
| a018, mixed stores | 2,421 | 0 | 664 | 200 (342) | 680 (1,092) |
| a048, wide band | 1,313 | 0 | 984 | 274 (335) | 1,080 (1,272) |
| a023, long mains | 2,408 | 0 | 1,819 | 609 (701) | 2,248 (2,523) |
| a009, weak feeders | 2,155 | 0 | 3,047 | 1,286 (1,376) | 4,121 (4,479) |
| a125, street grid | 2,245 | 178 | 1,673 | 1,742 (1,950) | 5,571 (6,577) |

`cargo run --release -p flexgate-tracer --example supports [AREA_FOLDER | BUSES]...` times the tracer alone. [The journal](levels.md) has its roofline.

## The proof

### Time

Milliseconds of a day that are spent in `certificate::physics`, in [the tracer's runs](#the-tracer). [Meshes](#meshes) cost more.

| area | buses | proofs | time |
| --- | --- | --- | --- |
| radial | 2,767 | 97 | 255 (275) |
| congested | 2,584 | 100 | 338 (353) |
| mixed stores | 2,421 | 100 | 186 (289) |
| wide band | 1,313 | 97 | 179 (193) |
| long mains | 2,408 | 122 | 601 (686) |
| weak feeders | 2,155 | 121 | 1,764 (1,852) |

The summariser's example `proof` times a fixed triangulation. [The journal](laterals.md) has the roofline.

## Meshes

Milliseconds of a day that are spent in `certificate::physics`, in [the tracer's runs](#the-tracer).

| area | buses | loops | proofs | time |
| --- | --- | --- | --- | --- |
| radial | 2,767 | 0 | 97 | 255 (275) |
| rings | 1,358 | 27 | 97 | 463 (497) |
| street grid | 2,245 | 178 | 116 | 2,605 (2,969) |

[The journal](meshes.md) says what [strands and rings](../docs/internals/meshes.md) gained.

## The outer bound

[Benchmarks](../docs/benchmarks.md#coverage) has the error with ample energy, and [another page](../docs/figures/storage.md) that with real stores.

### Time

Milliseconds of a day that are spent in `bounder`, in [the tracer's runs](#the-tracer).

| area | buses | loops | time |
| --- | --- | --- | --- |
| radial | 2,767 | 0 | 57 (71) |
| rings | 1,358 | 27 | 79 (80) |
| congested | 2,584 | 0 | 84 (90) |
| mixed stores | 2,421 | 0 | 50 (67) |
| wide band | 1,313 | 0 | 339 (422) |
| long mains | 2,408 | 0 | 593 (648) |
| weak feeders | 2,155 | 0 | 572 (594) |
| street grid | 2,245 | 178 | 674 (813) |

The summariser's example `outer_bound` times the first pass on made-up hints. Strained areas also need [the careful pass](../docs/internals/outer-bound.md#where-the-prices-come-from).

**Roofline.** The first pass takes about 135 vector operations for each line of a lateral, 400 for each of the trunk, and 90 for each device. For 2,800 buses and 1,500
devices that is 0.6 million a period. At two a cycle and 2.6 GHz a day would take 11 ms, or 22 with AVX2. The rest is scalar work, and [waiting for memory](waiting.md).

## Stores

### Value of the stores

A blank was not measured.

| area | `value`: one day, at four shapes of price | `rolling --days two-peaks`: a repeating day, cycle after cycle | one `two-peaks` day, against an AC optimum |
| --- | --- | --- | --- |
| the aim | 0.85, unless strained | 0.80, and 0.70 if strained | 0.60 to 0.70 |
| `tiny` | 0.84 | 0.67 | |
| `rural` | 0.87 | 0.82 | |
| `meshed` | 0.89 | 0.79 | |
| `urban` | 0.91 | 0.89 | |
| `simbench-day` | 0.78 | | |
| `mixed-stores` | 0.60 | | 0.56 |
| `long-lv` | 0.46 | 0.11 | 0.32 |
| `wide-band` | 0.42 | −0.11 | 0.38 |
| `weak-feeders` | 0.08 | −0.11 | 0.39 |

`value` and `rolling` are shares of what a trader saves who sees every device and has no network beyond `outer`. They count from the certified
series nearest to the plan, so a set that curtails less moves its own zero. Below zero, trading cycle after cycle cost more than that series.

The last column takes the optimum of `value --ac`, and counts from a fixed zero: the nearest series in 0.3.0's set. That optimum keeps 0.90, 0.74, 0.84 and 0.31
of the trader's savings, so some of the gap is out of anyone's reach. [The limits](../docs/internals/energy.md#limits) give the causes of the rest.
The worst known is `a001` of `generate --areas 1 --seed 1 --buses 100 --mix weak-feeders`, whose `value` on `two-peaks` is under 0.02.

## The API

### Waiting clients

380 clients with 200 kB summaries and five replicas, over loopback on an 8-core AMD EPYC VM. The
figures are the range of three runs of
`cargo run --release -p flexgate-registry --example fan_in -- --kilobytes 200 --clients`.

| what | measured |
| --- | --- |
| from `Close` until every area's `Watch` has returned | 8 to 11 ms |
| the same, with a follower or the leader paused just before | 1.2 s |
| all clients waiting: their CPU in all | 0.10 to 0.11 cores |
| the same: the replicas' | 0.10 to 0.13 cores |
| one area floods every replica with uploads: the replicas' CPU | 0.38 to 0.41 cores |
| saving all 380 summaries beside that flood | 0.41 to 0.52 s |

### A flood

One run of `flexgate drill` on `generate --areas 6 --buses 40 --mix plain`, with the events `0,flood,a001,45`, `40,gate,,` and
`50,gate,,ready`, on the same machine. The flooded cycle took in 63 MB, and a replica's log file stayed at 3 MB. No area
fell back, and each schedule was published within 0.04 s of its gate.

## The registry

### The replicas' CPU

`fan_in --areas 2400 --kilobytes 100 --runs 1 cycles --count 1 --storm-s 8 --idle-s 25` leaves the fleet idle, and then plays one cycle: each area declares, withdraws, submits and reports,
while all poll and two schedulers fetch. Five replicas and the clients had 32 cores, and the builds took turns, three runs each. 0.3.0's `fan_in` was given the same idle time.

| 2,400 areas | 0.3.0 | 0.4.0 | ratio | required |
| --- | --- | --- | --- | --- |
| all replicas when idle, ms a second | 896 to 959 | 405 to 428 | **0.45** | 0.1 |
| all replicas for a cycle, CPU s | 22.6 to 25.5 | 23.0 to 23.8 | **0.92** | 0.33 |
| a replica's peak memory, MB | 181 to 185 | 276 to 287 | 1.56 | |

Both miss. Only 0.4.0's clients send heartbeats, a read every 10 s and a survey every minute. The requirement is for 3,800 areas, which were not run this way.
On eight cores, 380 areas (`--kilobytes 85`, `--count 3 --storm-s 2`) cost 123 ms a second when idle, and 3.5 CPU s a cycle, in one run.

## The scheduler

### The solve

On an eight-core AMD EPYC Zen 5 virtual machine, at `584c8ec`.
`bench/scheduler.py --areas N --buses 30-60 --seed S` makes real summaries of the default mix, times the optimiser on them
and checks every setpoint. Threads are set by the `replay` example's `--threads`. A process's first solve is the slowest, since its memory is new.

| areas, seed | steps | s, on one thread: first solve; later ones | s, on 8 | savings proven kept |
| --- | --- | --- | --- | --- |
| 380, 381 | 23 | 4.0, 6.1; 3.3 to 4.4 | 0.60 to 0.81, and with AVX2 0.57 to 0.62 | 99.98% |
| 1,520, 1521 | 24 | | 2.0 to 3.1 | 99.98% |
| 3,800, 3801 | 24 | 55, 43 | | 99.97% |

Ten times the areas took 13.7 and 6.9 times as long in two rounds of first solves, and 9.6 times over both. At most 12 is required.

Preparing 380 summaries takes about 3 CPU-s more in each scheduler. A summary has about 160 kB, and their schedule 1.6 MB. In one drill of 380
realistic areas on 32 busy cores, the two schedulers used 14 to 16 CPU-s a cycle and the five replicas 8 to 14. A scheduler peaked at 968 MB.

On a 32-core AMD EPYC, today's 380 take 20 steps: 0.38 s for a first solve and 0.34 s for a third, in one run each.

`bench/savings.py --seed 61 --fleets 1` gives a drill's three summaries to Ipopt as one nonlinear program, which works out the
worth of stored energy for itself. The schedule keeps 99.94% of Ipopt's savings. This, and all below but the national grids, was measured on a 32-core
Zen 3 machine at `22fb6b9` or before, when the solve stopped at 99.9%.

### National grids

The days of `bench/national.py`, on a 32-core AMD EPYC. These time the optimiser alone, with ramps and every branch's outage, from summaries that are prepared and with no solve before the gate.
Each is one run of `d678efb`, with AVX-512. The targets are for the next cycle, and a first may take twice as long.

| areas, buses | target, s | first cycle; next, s | savings proven | contingencies not secured | GB | on a slower machine, s | 0.3.0 with neither, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 380, 1,354 | 3 | 3.0; 1.4 | 99.1%; 99.2% | 5 of 1,991 | 1.5 | 5.0; 1.7 | 0.7 |
| 3,800, 2,869 | 8 | 4.4; 3.2 | 99.7%; 99.7% | none of 4,582 | 6.6 | 7.3; not timed | 3.9 |
| The same, congested | 8 | 15.8; 8.0 | 99.3%; 99.1% | 3; 2 of 4,582 | 6.9 | **28; 16** | 3.3 |
| 3,800, 9,241 | 20 | **47; 46,** hurried | **92%; 90%** | 11 of 16,049 | **9.9** | **67; 65** | 25 |

**The bold figures miss their targets.** No schedule passed a ramp. The slower machine's times may be too short, since they are from before [a fault in the bound](bugs/polishing-overstates-bound.md) was mended.
The last column is from a third run, on a machine that may differ.

380 areas on 6,470 buses, with neither ramps nor outages, take 14 s. At night that day has a violation of 0.004 pu, which is proved unavoidable nearby. It saves 0.1% of the cost on plan, but its bound is below zero.
In one drill, with all 387 processes on those cores, it was published 26 s after the gate.

Checking one outage takes about 25, 30 and 100 µs on those three grids, on one core of a busy machine. `bench/lightsim.py` gives lightsim2grid 1.3.2's as 1,500, 3,900 and 13,600, at another dispatch.

### At the gate

`bench/failover.py --repeats 2` on 32 cores, three times each at `66f55b3` and on 0.2.0, in turn. No area fell back.

| at the gate | gate to published, s | 0.2.0 |
| --- | --- | --- |
| nothing fails | 0.23 to 0.27 | 0.22 to 0.24 |
| the leader is killed, paused or cut off | 0.46 to 0.63 | 0.44 to 0.86 |
| the active scheduler is | 0.77 to 1.09 | 0.79 to 1.03 |
| both are killed | 0.97 to 1.09 | 0.92 to 1.15 |

### PGLib-OPF

`bench/pglib.py FOLDER --most-buses 5000` compares one period of each case of PGLib-OPF v23.07, by the IEEE PES Task Force on
Benchmarks for Validation of Emerging Power System Algorithms, with its published AC cost.

None of the 144 cases is left with a violation, and all are within 0.1%.

## The gateway

For 70 areas of 500 to 3,000 buses, c104 has all 142,406 outputs within 1.2 s of their results, on loopback without TLS. That takes the gateway 0.5 s of one core, and 120 MiB.
It is from `bench/gateway.py` on 32 quiet EPYC cores. On an overloaded host it takes up to 4.3 s.

## Drills

All on 32-core AMD EPYC virtual machines. [The benchmarks](../docs/benchmarks.md) have the storm itself.

| what | command | result |
| --- | --- | --- |
| Bad input with faults | `bench/campaign.py --bad-input --seed 20 --areas 10 --large 24` | 46 drills passed, and none failed |
| The same, simulated | `cargo run -p flexgate-simulation --example simulate -- --bad-input --first 1000 --seeds 200` | 2,541 schedules, and no failure |
| Two days with charge readings up to 1% off | `bench/two_days.py --areas 4 --buses 40-120 --seed 3` | 192 cycles, with no fallback and only passes |

Other work kept the machine saturated during these.

**The drill's own work** took 4.7 to 5.7 processor seconds in three runs of `bench/cycles.py --storms 1 --mix plain --seed 8101`,
from the first event to the second schedule. That is 1.0 to 1.1% of an otherwise idle machine's time. It was read
from `/proc`, and includes probing the replicas and copying the logs.

| script | measures |
| --- | --- |
| `bench/campaign.py` | Random faults and switches, without bad input |
| `bench/failover.py` | The wait for a schedule when the leader or the active scheduler fails at the gate |
| `bench/limping.py` | [A storm's gate](../docs/figures/registry.md#faults-at-a-storms-gate) when one server dies or limps, or one operator is greedy |
| `bench/stragglers.py` | How many slow areas have a summary at the gate, and what busy ones cost the rest |
| `bench/drift.py` | Time, memory and restarts through a day of storms |
