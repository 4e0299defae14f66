# The times of earlier releases

These are of the work that became 0.2.0, by the method of [the benchmarks](earlier-figures.md#the-gate-cycle-on-one-machine).
Release 0.1.0 (`fc1ba1d`) ran in turn with it on the same fleet, three times each. No area fell back or failed verification.

| seconds with AVX2, unless named | realistic, seed 2702, `391844e` | 0.1.0 | plain, seed 2703, `584c8ec` | 0.1.0 |
| --- | --- | --- | --- | --- |
| storm cycle | 14.0 to 16.7 | 27.7 to 30.7 | 10.1 to 10.6 | 12.4 to 14.4 |
| update to saved: p50 | 9.6 to 11.6 | 15.1 to 16.7 | 6.0 to 6.2 | 8.0 to 9.4 |
| the same: max | 12.5 to 15.0 | 26.3 to 29.4 | 8.6 to 9.0 | 11.1 to 12.8 |
| gate to published | 0.76 to 0.84 | 0.37 to 0.39 | 0.68 to 0.76 | 0.36 to 0.37 |
| gate to the last result | 1.4 to 1.6 | 1.2 | 1.5 | 1.3 |
| next cycle | 3.7 to 4.7 | 19.0 to 21.1 | 3.6 to 3.7 | 7.6 to 9.6 |
| share of the provable savings kept | 99.97% | 99.95% | 99.97% | 99.92% |
| one round of summaries, MB | 64 | 29 | 64 | 30 |
| the areas' peaks added up, GB | 23 | 18 | 21 | 16 |
| a scheduler's peak, MB | 930 to 970 | 310 to 320 | 910 | 400 to 430 |
| storm cycle on another machine, with AVX-512, both at `391844e` | 9.4 to 9.6 | 16.0 to 17.9 | 6.9 to 7.2 | 8.8 to 9.0 |
| next cycle there | 3.2 to 3.5 | 14.0 to 17.4 | 2.9 to 3.6 | 8.8 to 9.7 |

The summaries' energy columns make the solve slower than 0.1.0's.

The first version, `fc6136e`, took 96 to 136 s for the plain storm of seed 2701, and 17 to 26 s for the next cycle, with no outputs. In turn with it, `593b3d2` took 9.7 to 9.9 s and 3.4 to 3.7 s.

## After the wrong answers were mended

`7fa23e2` ran in turn with 0.3.0 (`59979ae`), three times each, on 32 cores that ran nothing else. The fleet was 0.3.0's `generate --areas 380 --seed 1`. No area fell back, was coarse or failed.

| | `7fa23e2` | 0.3.0 |
| --- | --- | --- |
| storm cycle, s | 25.0, 25.2, 24.4 | 22.3, 26.8, 21.9 |
| next cycle, s | 9.6, 9.2, 8.3 | 7.6, 10.5, 7.0 |
| the areas' CPU s in all | 1,702, 1,638, 1,662 | 1,538, 1,796, 1,497 |
| the replicas' CPU s | 91, 89, 89 | 74, 112, 75 |
| the slowest area's wait from its result to its outputs, s | 10.8, 3.9, 0.09 | 0.12, 0.13, 0.04 |

The median storm is 12% longer, which is within 0.3.0's own range. We didn't time the changes one by one. The route that makes [threads](threads.md) agree is the likeliest cause.
The last row is a new tail, perhaps of [the station](station.md), and was not traced.

With forecast errors of 5% for load and 10% for sun, on 80 areas of seed 4107, `fdea186` was the faster. Its storms took 10.4, 10.3 and 10.4 s, against 14.0, 15.7 and 14.1.
But its slowest verification took 1.5 s against 0.35, so the last result came 1.7 to 1.8 s after the gate, against 0.6 to 0.7.

## Release 0.3.0 against 0.2.0

In turn on seed 2702 with no forecast errors, `66f55b3` took 16.5 to 18.7 s for a storm and 4.7 to 5.3 s for the next cycle. 0.2.0 took 15.8 to 17.7 s and 4.1 to 4.6 s.

## Before the last speed work

`e1fe7d9` ran in turn with 0.3.0, three times each, on a host that was not quiet. The other networks are an earlier generator's.

| seconds, unless named | with errors | no errors | 0.3.0 | other networks | 0.3.0 |
| --- | --- | --- | --- | --- | --- |
| storm cycle | 17.9 to 20.3 | 15.7 to 17.3 | 21.7 to 26.2 | 8.6 to 10.0 | |
| its last summary saved | 15.9 to 17.5 | 13.4 to 14.5 | 18.9 to 23.4 | 6.0 to 6.4 | 11.5 to 12.5 |
| its gate to published | 0.77 to 0.93 | 0.84 to 1.19 | 0.86 to 1.09 | 0.16 to 0.22 | 0.66 to 0.86 |
| its gate to the last result | 1.9 to 2.5 | 2.0 to 2.5 | 2.6 to 2.9 | 0.9 to 1.2 | 1.5 to 2.2 |
| next cycle | 5.2 to 6.3 | 4.6 to 5.5 | 7.1 to 8.2 | 6.6 to 7.2 | |
| the storm's share of the provable savings | 99.97% | 99.98% | 99.98% | 99.98% | 99.98% |
| the areas' peaks of memory added up, GB | 29 to 30 | 27 | 27 | 19 | 18 |

Three of the other networks are refused and fall back, and four in 0.3.0. The drill waits 3 s after each refusal, which those cycles include. 0.3.0's waits for all of `--patience`, so its cycles are left out.
With errors, 0.3.0 ran on another host: one storm took 49.6 s, and two drills hadn't ended after 130 s, start-up included.

## What the fixes after 0.4.0 cost

The README's 380-area drill ran in turn on `7cef2689` and `41e09be1`, three times each, on a quiet machine of 32 cores. All promises held, and no area fell back or failed.

| seconds | `7cef2689` | `41e09be1` |
| --- | --- | --- |
| first cycle | 15.97, 14.76, 13.64 | 15.74, 14.75, 14.02 |
| second cycle | 4.86, 4.50, 3.84 | 5.09, 4.54, 4.50 |

Both medians lie within the old range. The second cycle was slower in each pair, so a small cost can't be ruled out.
