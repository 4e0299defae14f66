# The figures of 0.7.0 on one machine, against 0.6.0

**A restart and the public fleet's calm cycle are quicker. A storm is not, and the generated fleet's storm and a congested day's next solve are slower.** [Another entry](national-halved.md) has many machines.

## Method

Two programs ran in turn, three times each, on 32 AMD EPYC cores that ran nothing else. The host had other tenants. Cells have the median and the range.

| name | commit |
| --- | --- |
| 0.6.0 | `3027a093` |
| The fixes: 0.6.0 with the bug fixes, before the speed work | `c0fb8279`, whose program is that of `3848b717` |
| 0.7.0 | `ccda292a` for the cycles, and `41fdf5c7` for the congested day |

The cycles are `bench/cycles.py --fleet FLEET --restart --no-quality`. 0.6.0 wrote both fleets, on new seeds: `generate --areas 380 --seed 70211 --drill day --cycles 6`, and `bench/public_fleet.py --seed 52691`.
Each program's first run on the public fleet also exported its summaries, to compare the sets. No area fell back, ended on a coarse summary or failed verification in these twelve drills.

## The cycles

| seconds, unless named | generated: 0.6.0 | 0.7.0 | public: 0.6.0 | 0.7.0 |
| --- | --- | --- | --- | --- |
| A storm, the mean of three | 19.6 (18.5 to 21.8) | **24.1** (23.0 to 28.9) | 19.0 (17.6 to 19.4) | 18.5 (17.1 to 20.4) |
| The first | 20.1 (17.8 to 21.6) | 21.9 (19.0 to 24.5) | 18.0 (17.2 to 19.3) | 15.3 (15.3 to 18.6) |
| The second | 18.8 (17.9 to 21.6) | 26.2 (24.5 to 32.6) | 19.4 (17.7 to 20.3) | 18.6 (17.7 to 20.4) |
| The third | 20.0 (19.7 to 22.2) | 25.4 (24.3 to 29.7) | 18.3 (17.8 to 20.1) | 21.5 (18.4 to 22.4) |
| The third over the first | 1.03 (1.00 to 1.11) | 1.21 (1.11 to 1.34) | 1.03 (0.95 to 1.12) | 1.21 (1.20 to 1.40) |
| A storm's gate to the last result | 2.6 (2.2 to 2.7) | 2.1 (1.8 to 2.2) | 2.1 (1.9 to 2.4) | 1.8 (1.7 to 1.8) |
| The calm cycle | 7.7 (6.6 to 7.9) | 6.9 (6.5 to 7.0) | 5.9 (5.7 to 6.0) | 4.0 (4.0 to 4.5) |
| Restarting all areas | 24.4 (24.4 to 25.4) | 4.3 (4.1 to 5.4) | 22.1 (21.2 to 23.3) | 5.0 (4.8 to 5.3) |
| Of that, until the drill had started the last | 24.3 (24.3 to 25.3) | 1.8 (1.7 to 2.0) | 22.0 (21.2 to 23.3) | 1.5 (1.4 to 1.6) |
| The restart over the first storm | 1.27 (1.13 to 1.37) | 0.21 (0.20 to 0.22) | 1.23 (1.14 to 1.30) | 0.32 (0.27 to 0.34) |
| The areas' CPU s in all | 2,065 (2,010 to 2,299) | 2,353 (2,312 to 2,653) | 1,845 (1,749 to 1,884) | 1,585 (1,488 to 1,699) |
| Their private memory, GB | 19.1 (18.9 to 19.1) | **24.3** (24.2 to 24.4) | 14.1 (14.1 to 14.3) | 16.7 (16.4 to 16.9) |

**0.6.0's restart mostly times its drill's own `fork`, so that gain is the harness's,** and not the product's.

In 0.7.0's third and slowest run the cores waited 277 s for their host, against 4 to 52 s in the others. Its other two generated storms are also slower than any of 0.6.0's.
The changes in the public storm and the generated calm cycle are within 0.6.0's range.

## The sets and the savings

This is one run of each on the public fleet. Sets are judged in every eighth period. Each figure but the count is 0.7.0's over 0.6.0's.

| cycle | summed area | the least that an area kept | areas that lost over 0.5% | savings | median `error_mva` |
| --- | --- | --- | --- | --- | --- |
| First storm | 1.0000 | 0.9985 | 0 | 0.998 | 1.01 |
| Second | 1.0002 | **0.910** | 21 | **0.983** | 1.01 |
| Third | 1.0008 | **0.965** | 22 | **0.958** | 1.06 |
| Calm | 1.0014 | **0.943** | 26 | **0.968** | 1.06 |
| Restart | 1.0021 | **0.966** | 22 | **0.973** | 1.06 |

The cause was not traced, nor divided between the fixes and the levers. From the second cycle on, each program's areas start from its own schedules, so their inputs may differ. 0.6.0 was not compared with itself.

## The congested day

`bench/national.py --days 2869-congested` ran on `bench/national_fleet.py`'s fleet with `--peak=1 --prices=0.1 --secure --seed 64007`. Each program made its own summaries.
No rehearsal comes first, and a solve is told to hurry after 30 s. So all the solves of 60 s were hurried, and their time is set by that deadline.

| | 0.6.0 | 0.7.0 | the fixes, in other runs |
| --- | --- | --- | --- |
| The first cycle, s | 60.1 (60.1 to 60.1) | 60.2 (60.1 to 60.3) | 60.2 |
| The next, s | 21.5 (19.2 to 21.7) | **60.2** (60.2 to 60.3) | 60.5 (60.3 to 60.6) |
| How the next ended | Optimal | **Stopped** | Stopped |
| Savings proven: first; next | 99.3%; 99.3% | 99.5%; 99.3% | 99.2% in the next |
| Not secured, of 4,582 | 2 | 2 | 3 |

Beside the fixes, 0.6.0's next cycle took 19.1 s (18.7 to 20.5). So the loss came with the fixes, and the levers won back only the contingency. [That day is not mended](one-solve.md#the-congested-day-is-not-mended).

## The fixes' cost, apart from the levers' gain

The fixes ran in turn with 0.6.0 on the same seeds, on another machine. The last column is one ratio of medians over another, so it has the noise of both. Each lever's own entry says what it gains alone.

| | 0.6.0 there | the fixes | fixes over 0.6.0 | 0.7.0 over 0.6.0 | so the levers |
| --- | --- | --- | --- | --- | --- |
| Generated: storm, s | 19.1 (17.6 to 28.1) | 23.8 (23.3 to 24.8) | 1.24 | 1.23 | 0.99 |
| third over first | 0.93 (0.50 to 0.96) | 1.09 (1.08 to 1.14) | | | |
| calm, s | 7.0 (6.8 to 7.0) | 7.5 (7.0 to 8.3) | 1.08 | 0.90 | 0.83 |
| restart, s | 24.1 (20.5 to 25.1) | 23.4 (22.3 to 24.7) | 0.97 | 0.18 | the harness's |
| memory, GB | 19.3 (19.1 to 19.6) | 27.1 (27.1 to 27.6) | 1.40 | 1.27 | 0.91 |
| Public: storm, s | 18.6 (18.4 to 18.9) | 21.9 (21.4 to 24.6) | 1.18 | 0.97 | 0.83 |
| third over first | 1.18 (1.04 to 1.20) | 1.32 (1.18 to 1.32) | | | |
| calm, s | 6.4 (5.8 to 6.9) | 4.4 (3.9 to 4.9) | 0.69 | 0.69 | 1.00 |
| restart, s | 20.3 (20.0 to 20.8) | 21.4 (21.2 to 23.8) | 1.05 | 0.23 | the harness's |
| memory, GB | 14.3 | 18.9 | 1.32 | 1.18 | 0.89 |

The host starved 0.6.0's run of 28.1 s and 0.50. The public calm cycle's gain was there before the speed work.

## The targets

| measure | required | result | |
| --- | --- | --- | --- |
| A third storm over the first | 1.15 | 1.21 on both fleets | **Missed** |
| A public storm over 0.6.0's | two thirds | 0.97 | **Missed** |
| The calm cycle there | no slower than 0.5.0, which took 4.6 s | 4.0 s | Met against that figure. 0.5.0 was not run on this fleet |
| Restarting all 380, in storms | 0.3 | 0.21 generated, 0.32 public | Met on one, and **narrowly missed** on the other |
| A congested day's solve | unhurried, in one solve | Hurried, 60 s | **Missed** |
| Sets | within 0.5% | In sum, but 21 to 26 areas lose more after the first storm | **Missed** for single areas |
| The stores' value | within 0.5% | Not measured alone. The savings are up to 4.2% lower | Not shown |
| Savings proven on the congested day | 99% | 99.3% or more | Met |
| Contingencies secured there | no fewer | The same number | Met |

Of the goals, only one is met: the public storm is no slower than the generated fleet's, which has slowed.
