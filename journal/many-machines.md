# On many machines

## The question

Loopback hides round trips, bandwidth and real power loss. The shape to test was 380 areas on 40
two-core machines, 30 ms and 100 Mbit/s from five replicas on three sites. Only 36 of the 40 machines
could be had, so each ran 10 or 11 areas. The figures are in [the benchmarks](../docs/benchmarks.md).

## What we expected, and found

We expected round trips and the 100 Mbit/s links to matter. They hardly do: a submit takes 0.2 to
0.4 s at the median, in a cycle of 30 s that is nearly all computing. A machine uploads about 3 MB a
cycle. The first run, at 32.3 s, missed the limit. Fewer witnesses and fewer tracer steps brought it under.

Results queue behind the next cycle's summaries, which all arrive in the same two seconds. A report
takes 0.07 s alone and up to 1.1 s then. The cause, the uplink or the two-core replicas, was not found.

## Faults

One run played them all, in this order. No promise broke, and nothing needed fixing.

| fault | gate to published, s | notes |
| --- | --- | --- |
| Power loss on the leader in mid-storm, then on all five replicas as the gate came due | 4.8 | They were off for 3 s and 2 s |
| None, twice | 2.3, 2.5 | |
| A site cut off, with two replicas and the standby scheduler | 2.4 | |
| Two replicas heard by nobody | 3.3 | |
| 3% of every replica's packets lost | 2.6 | |
| One replica's disk at 20 operations a second, and one operator cut off | 3.2 | Its ten areas were named, missed that schedule, and later reported it `unverifiable` |
| That operator still cut off | 3.3 | Its ten areas, and no others, fell back |
| A replica's machine destroyed | 3.3 | No area fell back |

No machine could be had to replace the destroyed one. In its place we cut the power of a second
replica and emptied its disk. It had the log again 0.5 s after it started, and its 1.1 GB of summaries
about 20 s later.

We once misread a run: merging the machines' histories let an empty `drill.jsonl` overwrite the real
one, and gates then seemed to take 15 s.

## On one machine

Summaries ran two and a half times slower with all 32 virtual cores busy than alone. On eight cores,
24 summaries took 62 CPU seconds eight at a time and 69 all at once, so areas asked for long slices
of the processor. We didn't time that change apart from others. Huge pages and larger allocator
thresholds changed nothing (69 s against 69 s). A limit on how many areas compute at once came
later, in a form that a paused area can't hold up: see [turns](turns.md).

## Not done

- 1,520 real areas on four times the machines: the machines could not be had.
- The 350 MB burst over these links. The largest burst here was 116 MB, from areas computing at once.
