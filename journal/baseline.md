# The baseline

Commit `fc6136e` is the first to run the 380-area storm through both cycles, with no fallback, no
failed verification and no broken promise, within 24 GiB. Later versions are compared with it.

It meets the 120 s limit on one seed of three.

`bench/storm.py --seed N`, on an otherwise idle 32-core AMD EPYC virtual machine:

| | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| storm cycle, s | 125.0 | 128.7 | 102.8 |
| update to saved: p50, p99, max, s | 84.5, 111.1, 113.0 | 81.7, 109.3, 110.8 | 69.3, 91.3, 91.8 |
| gate to published, s | 3.4 | 8.6 | 3.0 |
| gate to the last result, s | 11.9 | 17.8 | 11.0 |
| next cycle, s | 22.0 | 28.1 | 20.3 |
| bytes in: storm cycle, next cycle, MB | 254, 113 | 254, 114 | 253, 113 |
| savings kept in the storm cycle | 99.95% | 99.96% | 99.91% |
| largest area, replica, scheduler, MB | 118, 121, 674 | 116, 114, 686 | 115, 118, 680 |
| the machine's peak anonymous memory, GiB | 13.4 | 13.9 | 14.0 |
| CPU in the whole drill: areas, replicas, schedulers, s | 8048, 252, 114 | 8006, 250, 267 | 6817, 209, 96 |

The first cycle's bytes include every area's summary from before the storm.

Nine tenths of the storm cycle is areas solving. With all 32 virtual cores busy, 300 summaries took
about 11 s of a core each. On a lightly loaded machine, an earlier commit took 4.3 s each.

## What stood in the way

The first commit to run a small fleet (`ed27088`) could not run 380 areas. On 24 of them an area
process averaged 284 MB after two cycles, though `summarize` alone peaked at 50 to 118 MB. One glibc
arena in place of one for each thread brought that to 166 MB. The rest was proofs held in memory,
which areas then kept on disk instead.

## Against the baseline

The two commits ran alternately on an idle 32-core machine, with fresh seeds.

| seed | storm cycle, s: `fc6136e` | `cf4e717` | next cycle, s: `fc6136e` | `cf4e717` | gate to published, s: `fc6136e` | `cf4e717` |
| --- | --- | --- | --- | --- | --- | --- |
| 11 | 114.1 | 64.6 | 18.7 | 13.3 | 3.1 | 1.1 |
| 12 | 104.4 | 54.8 | 18.0 | 13.9 | 4.6 | 0.8 |
| 13 | 118.4 | 66.6 | 24.9 | 12.6 | 4.8 | 1.0 |

Each commit generated its own fleet, and the generated transmission ratings were tightened between them.
Two things got worse. The share of savings kept fell in five cycles of six, at worst from 99.94% to 99.58%,
because a large fleet's solve now stops sooner. A scheduler's peak rose from 690 to 820 MB.

The last commit, `1a19520`, took 42.8, 40.2 and 43.0 s for the same seeds on the development machine. It was not
run beside the baseline, and that machine is faster, so only the 3 s after the gate is a gain that we can show.

## The second push

The same comparison on `8360eb9`, on an idle 32-core machine with fresh seeds:

| seed | storm cycle, s: `fc6136e` | `8360eb9` | next cycle, s: `fc6136e` | `8360eb9` | gate to published, s: `fc6136e` | `8360eb9` |
| --- | --- | --- | --- | --- | --- | --- |
| 31 | 124.6 | 18.5 | 22.8 | 4.4 | 5.2 | 0.39 |
| 32 | 110.2 | 19.2 | 21.7 | 4.5 | 5.4 | 0.68 |
| 33 | 101.9 | 17.2 | 17.8 | 4.1 | 3.1 | 0.36 |

Savings kept in the storm were lower in two seeds of three: 99.92% against 99.95%, and 99.94% against 99.96%.

Against `a8951ad`, where this push began, alternately on the development machine:

| seed | storm cycle, s: `a8951ad` | `8360eb9` | areas' CPU, s: `a8951ad` | `8360eb9` |
| --- | --- | --- | --- | --- |
| 51 | 21.9 | 7.0 | 1,444 | 490 |
| 52 | 21.8 | 7.9 | 1,385 | 530 |
| 53 | 23.4 | 8.1 | 1,498 | 541 |

That machine's host was unusually quiet: two hours earlier, `a8951ad` had taken 37 s on it. So the gain that we can
claim is the ratio, 2.7 to 3.1, and not the 7 s. The slower machine agrees: for seeds 41 to 43 it gave 62.0, 53.2
and 52.1 s against 17.4, 17.1 and 15.2 s.

No one part was more than 35% of the profile, so all were cut at once: the [proof](certificate.md) by 2.3 times,
the [tracer](tracer.md) by 2.7, the coarse summary by 3 to 4, and the summaries' size by 3. We had expected most from fewer
witnesses, and gained nothing there: [summaries.md](summaries.md) has each cut that was tried. `error_mva` got worse
on some areas, from 1.8% to 3.3% of the diameter at worst, because the rim's lanes now end early.

## The third push

Alternately on the slower machine, with fresh seeds. `8b8dbb4` differs from `3d15a61` only in how a period is retried.

| storm cycle, s | seeds | before | after |
| --- | --- | --- | --- |
| `fc6136e` against `3d15a61` | 81 to 83 | 131.1, 104.9, 86.8 | 14.1, 12.2, 11.5 |
| `f83ce52` against `3d15a61` | 71 to 74 | 18.1, 19.0, 19.2, 19.5 | 12.4, 14.5, 15.4, 12.0 |
| `f83ce52` against `8b8dbb4` | 91 to 94 | 21.8, 19.1, 17.8, 18.7 | 15.0, 14.1, 13.4, 13.0 |
| the same, on the development machine | 101 to 103 | 10.4, 10.8, 10.1 | 8.0, 8.2, 7.2 |

So the gain is 1.4, where 10 s needed 1.9. The [proof](certificate.md) gave 1.65, the [tracer](tracer.md) 1.3, and the work
[round their kernels](summaries.md) 1.4. Each had aimed at 2.

Some things got worse. A scheduler's peak rose from about 365 to 410 to 440 MB. On the development machine, gate to the last
result rose in two storms of three, from 0.9 and 1.0 s to 1.3 and 1.2 s, and we didn't find why. Savings kept were lower in
about half of the cycles, but never under 99.90%. With heavy tails, 6 and 15 areas fell back at 5 and 3 s, against 4 and 8, in single runs
hours apart.

We had blamed the slower machine's times on cores that share a cache, and so aimed at touching fewer bytes. Only afterwards did we
look at its instruction set: it has no AVX-512. On the development machine, `FLEXGATE_SIMD=avx2` alone makes ten summaries take 1.42
times as long. The largest kernel takes 2.1 times as long, and none falls back on scalar code.

## What to try next

- Tune for AVX2. A batch of sixteen lanes takes two of its sixteen registers for each value, so try the kernels on half a batch at a time.
- Trace two rings in one pass, which [we estimate](tracer.md) would make the tracer 1.4 times as fast.
- Let the full run reuse the coarse one's work, and make the outer bound cheaper. Each is about 7% of an area's time.
