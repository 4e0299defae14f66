# The national cycle of 0.6.0

## The question for many machines

One machine can't hold 3,800 areas of the real sizes ([the first national run](national-exchange.md) says why). Since that run, schedulers solve before the gate, schedules go in pieces, and calm cycles prove about two periods.
All of that was measured with 380 areas, or from replayed summaries, on cores that every process shared.

- Which stage now sets the time of a storm, and of a calm cycle, when each process has its own cores and they are a distance apart?
- Does the head start finish within a storm on eight cores?
- What do a lost site and a thin link add?

The cluster has the first run's shape, so that the figures can be compared: 24 machines of eight cores for the areas, five replicas on three sites, and two schedulers.

## The first run

It was `daff40f1`, once, with two storms in 3,000 areas and then two calm cycles. Times are in seconds. No promises were checked, since the record was too large to fetch.

| | first storm | second storm | calm | calm |
| --- | --- | --- | --- | --- |
| The whole cycle | 69.7 | 92.6 | 101.2 | 86.9 |
| Until the last summary was saved | 26.8 | 30.4 | 5.1 | 6.6 |
| The same, on the median machine | 19.0 | 21.7 | 2.2 | 3.7 |
| The solve after the gate | 37.1 | 54.9 | 91.0 | 75.0 |
| Publishing | 1.8 | 1.6 | 1.1 | 1.5 |
| From the first area's receiving the schedule to the last result | 3.8 | 5.5 | 3.6 | 3.6 |

**We had expected the head start to halve the time after the gate, and the solve took two to six times as long as on 0.5.0.** No smaller run had shown that.
[The head start's figures](head-start.md) were for one cycle from replayed summaries, after a rehearsal that had all the time it wanted. Here a storm lasted less than a rehearsal, and each cycle carried the last one's guards.
Both calm cycles jammed for 70 steps, because a guard that binds only by its margin was dropped from what is carried. A drill of 190 areas on the same grid didn't jam.

The areas' machines were also fully busy for 35 s after the second storm's last summary, and 14 to 18% busy when idle.

## The question for a second run

The jam and the double solve were mended on replayed summaries, which is how they were missed. Do the fixes hold on the real fleet, and how does the cycle compare with 0.5.0's on the same machines?

## The second run

0.5.0 and then `ad34b455` ran once each on the same machines, with storms 80 s apart. No promises were checked, and no outputs replayed. 0.5.0's run was ended after five minutes, during its first calm cycle's solve.

| | 0.5.0: storms | `ad34b455`: storms | 0.5.0: calm | `ad34b455`: calm |
| --- | --- | --- | --- | --- |
| The whole cycle | 58.7, 189.2 | 50.4, 54.4 | | 35.7, 37.1 |
| Until the last summary was saved | 26.6, 157.0 | 28.2, 30.9 | 32.9 | 4.2, 5.4 |
| The same, on the median machine | 16.8, 17.8 | 16.4, 19.9 | 8.8 | 2.7, 4.2 |
| The solve after the gate | 26.2, 17.0 | 14.6, 13.7 | | 27.8, 28.4 |
| Publishing | 4.1, 4.9 | 2.8, 4.8 | | 0.4, 0.4 |
| From the first area's receiving the schedule to the last result | 1.8, 9.8 | 4.7, 5.2 | | 2.9, 2.4 |
| A scheduler's peak memory, GB | 9.6, 9.9 | 18.6, 20.3 | | |

The jams are gone, and so is 0.5.0's straggler in a second storm. **The target of 20 s is still missed by a factor of 2.6, and the calm cycle's 8 s by 4.5.** These machines were slower than those of [the earlier run](national-exchange.md), where 0.5.0's predecessor took 43 to 50 s.

Both storms' drafts were refused, for ties that were not the frozen ones. The calm cycles show what a draft gains: publishing takes 0.4 s, and the usual area has verified before the schedule comes.
A calm cycle's summaries waited 1.0 s at the median, and up to 4.5 s, for the registry's answer. So the registry, not the areas, set that gate.

### Roofline

| stage | measured | what bounds it with this design |
| --- | --- | --- |
| A storm's summaries | 28 to 31 s | The median machine needs 16 to 20 s for its 125 updates, and the slowest 1.6 times that. A pool that placed all areas by cost could reach the median. [Surrogates](streets.md) could take that to 10 to 12 s |
| The solve after a storm | 14 s | The whole check of contingencies, the bound and three steps are 23 CPU-s, or 3 s on eight cores. It took 11 and 17 steps |
| The solve in a calm cycle | 28 s | The same 3 s, if a rehearsal has ended. These gates closed 5 s after the last result, which leaves it no time. With gates 15 minutes apart it would have ended, but that was not measured |
| Publishing and results | 3 s with a draft | Two round trips and a sync are about 0.1 s, and 3,800 reports about 0.5 s |

So 20 s needs the summaries at the median machine's pace and 1.6 times as fast, with a solve at its roof. No one of those changes is enough.

## The question for a third run

No run has said what the machines do during each phase, and none has had a pool, public networks, a check of promises or a replay of outputs. One machine can't show these at 3,800 areas.

- In each phase, are the machines computing, sending, on disk or waiting, and why are the last ones last?
- Does a pool of eight separate hosts carry the largest operator's 1,266 areas, with a tenth of all areas from public networks?
- What do a lost site, a thin link and a lost machine of the pool add at a storm's peak?

The cluster has the same shape as before.

## The third run

It was `73cb5446` with `spread replay`, once: `many_machines.py --seed 90417 --operators 900 --public FLEET --pool --apart 110 --gates ready calm 30 30 30 30 ready calm`. [Where its time went](where-time-goes.md) has the phases.
The host took up to half of some machines' cores, and one machine of the pool lost 20 to 50% throughout.

| cycle | its fault, 12 s after the storm | whole | gate to published | gate to last result | on fallback | coarse |
| --- | --- | --- | --- | --- | --- | --- |
| 1, a storm | | 65.8 | 13.4 | 16.5 | 0 | 0 |
| 2, calm | | 38.0 | 20.7 | 23.9 | 0 | 0 |
| 3, a storm with a gate at 30 s | | 320.3 | 35.5 | 290.1 | 110 | 874 |
| 4, the same | The leader's site is cut off | 211.2 | 135.2 | 180.9 | 3,023 | 238 |
| 5, the same | A replica's link has 10 Mbit/s | 100.8 | 20.4 | 44.9 | 3,800 | 0 |
| 6, the same | A machine of the pool loses power | 90.7 | 49.0 | 60.6 | 120 | 987 |
| 7, a storm | The pool has seven machines | 287.7 | 88.1 | 99.6 | 0 | 0 |
| 8, calm | The same | 64.4 | 15.1 | 16.9 | 0 | 0 |

`recheck` found all eight promises kept. The replay passed 35,578 sets of outputs of the 2,534 areas outside the pool, and ran out of patience before it had judged the pool's.

It says little about the faults, since the cycles without any went badly too:

- **Cycle 7's solve was ruined by one area's [absurd `miss`](bugs/miss-blows-up-in-meshes.md).** Cycle 4's took longer still, on both schedulers and after the site was back. We suspect the same cause, but its first solve's log doesn't say. It lasted into the next storm, so that storm's areas went stale, and cycle 5's gate was overdue when it opened.
- **A few areas that withdrew after the gate cost a second solve from cold,** in cycles 3, 4 and 6. They were on the starved machine.
- **Eight areas there did nothing for 100 to 350 s,** which set cycle 3's last result. They were probably [waiting for a stale draft's verification](bugs/saturated-machine-stalls-areas.md).
- The calm solve began from cold, because the rehearsal's last period was just over its limit of 1%.
- Of the dead machine's 158 areas, 52 had outputs again within 8 s, 138 within 13 s, and all within 28 s.
- Reading every summary back took six minutes, since the registry rations searches.

## The question for a fourth run

The solve now goes on from a calm rehearsal and from a first solve, and `miss` is bounded. Does the real fleet show those gains, in the first run's own shape and beside 0.5.0? And what does a storm take on 40 machines of two cores?

## The fourth run

`689913c7` and then 0.5.0 gave [these figures](figures-0.6.0.md#against-050), and `b73989cf` those of the forty machines.

| | first storm | calm | second storm | calm | 0.5.0: storm | calm |
| --- | --- | --- | --- | --- | --- | --- |
| The summaries' CPU-s | 3,558 | 860 | 4,152 | 830 | 3,285 | 600 |
| Half the machines' last summary | 18.4 | 5.6 | 20.9 | 5.2 | 17.5 | 5.0 |
| The last machine's | 36.9 | 10.5 | 52.2 | 10.2 | 32.7 | 9.0 |
| The solve | 7.3 | 18.7 | 7.5 | 19.3 | 15.0 | 13.0 |
| Its steps | 5 | 19 | 7 | 20 | | |
| Publishing | 0.3 | 0.4 | 0.5 | 0.2 | 2.5 | 2.2 |
| Results | 2.2 | 1.6 | 2.3 | 1.2 | 3.2 | 3.2 |

The drafts are now taken, and the solve after a storm has halved. We had expected the calm solve to gain as much from its rehearsal. It goes on from one, but is slower than 0.5.0's from cold, which keeps no room for errors.

## The question for a fifth run

The third run's faults were drowned by bugs, most of which are fixed. What do the target's own fleet and its faults give on the final code?

## The fifth run

[The figures](figures-0.6.0.md#with-a-pool-and-public-networks) are this run's, of `b73989cf`, and [its phases](where-time-goes.md#after-them) are set beside the third's. No solve was ruined, and no area stalled, but no machine was starved either.

- We ran `pool balance` twice. The first came just after the first summaries, and moved 236 areas. The second, in a calm, moved 161 more. So its measure of a machine's speed is easily upset.
- The same area withdrew after the sixth gate in this run and in the third, [with no new input](bugs/late-withdrawal-costs-solve.md). So it is probably no effect of the dead machine.
- With the thin follower, one machine's last result came 3.6 s after all the others'. That fits [`thin-leader-delays-gate`](bugs/thin-leader-delays-gate.md).

## Runs before 0.5.0, with faults

Each gate closed 30 s after the update, and each fault came 12 s after it. Every row is one cycle, and the first three are first cycles. The earlier and later programs are from shortly before `143deba`.

| fault | program | on fallback | coarse | gate to the last result |
| --- | --- | --- | --- | --- |
| none, and 300 areas are from an independent generator | `143deba` | 0 | 0 | 9.1 |
| none | later | 0 | 0 | 13.8 |
| none | earlier | 0 | 0 | 15.8 |
| the leader's site and the active scheduler are cut off | later | 0 | 87 | 20.7 |
| the same | earlier | 0 | 0 | 29.7 |
| a machine of 159 areas dies, and has a standby | earlier | 0 | 124 | 17.7 |
| all five replicas lose power, and start again at once | earlier | 0 | 52 | 15.6 |
| the same | `599ed1f` | 0 | 2,278 | 16.1, at a gate 47 s late |

On forty machines, three storms took 8.0, 11.4 and 10.3 s shortly before `143deba`. 0.3.0 took 43 and 46 s, and 0.2.0 took 8.7 to 9.9 s with no stated errors.
