# On many machines

## The first run

Loopback hides round trips, bandwidth and real power loss. The shape to test was 380 areas on 40
two-core machines, 30 ms and 100 Mbit/s from five replicas on three sites. Only 36 of the 40 machines
could be had, so each ran 10 or 11 areas.

### What we expected, and found

We expected round trips and the 100 Mbit/s links to matter. They hardly do: a submit takes 0.2 to
0.4 s at the median, in a cycle of 30 s that is nearly all computing. A machine uploads about 3 MB a
cycle. The first run, at 32.3 s, missed the limit. Fewer witnesses and fewer tracer steps brought it under.

Results queue behind the next cycle's summaries, which all arrive in the same two seconds. A report
takes 0.07 s alone and up to 1.1 s then. The cause, the uplink or the two-core replicas, was not found.

### Faults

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

### On one machine

Summaries ran two and a half times slower with all 32 virtual cores busy than alone. On eight cores,
24 summaries took 62 CPU seconds eight at a time and 69 all at once, so areas asked for long slices
of the processor. We didn't time that change apart from others. Huge pages and larger allocator
thresholds changed nothing (69 s against 69 s). A limit on how many areas compute at once came
later, in a form that a paused area can't hold up: see [turns](turns.md).

## The second run

This was on `8360eb9`. The storm fell from
28.4 s to 6.2 to 6.6 s, and gate to published from 2.2 s to 0.7 to 1.3 s. The machines differ between the runs:
the replicas had four cores, not two, and only 14 two-core machines could be had, so 26 operators shared larger ones.

Reports no longer wait a second behind the next cycle's uploads. Summaries are a third of the size, uploads are
throttled and the replicas are larger, so we can't say which of those cured it.

1,520 areas ran on only twice the cores, and took 14.8 to 15.9 s. We expected the registry to be the limit there, with 1,520 connections and four times the uploads.
It takes 0.5 s to check and publish, and about 1 s to deliver and collect. The solve takes the rest: 23 to 26
steps, and 4.1 to 6.8 s on eight cores, against about 0.6 s for 380. That is more than four times, perhaps because
the iterates outgrow the cache. We would next start it from the last cycle's prices, or begin before the gate.

Nothing broke on the machines. What broke was found beside them:

| found by | what | why |
| --- | --- | --- |
| judging generated areas of the real sizes | Coverage was under 0.98 on 2 of 23, and `of_ceiling` down to 0.44 | Only areas of up to 200 buses had been judged, and the proof's tube was loose on congested ones |
| [the audit](audit.md) | A fallback was off by a tie's section | A reading was split by the ties at its declaration, not when it was taken. Waiting for a turn widened that race from milliseconds to seconds |
| the audit | One replica's fast clock skipped a day | The scheduler trusted that replica's stamp on the gate |
| [the proof's review](proof-review.md) | An exchange was missed by 9 kVA | A coupler's stand-in reactance ignored the file's base |

For the fallback we considered stamping each switch in the registry. One replica's wrong clock could then have
silenced an area's meter, so the area notes the time itself. It can't know of a switch while it is cut off. Having each
declaration name the ties that it assumes, as a summary does, would let the registry refuse those readings.

Two of our own slips cost runs. The first planned power loss hit a follower, since the leader had changed, so it
was played again on the leader. And the first replacement replica never started, because we mistyped a flag.

## The third run

All the machines could be had: 40 two-core operators, and then 160. [The benchmarks](../docs/benchmarks.md) have the
figures, from `3d15a61`. The faults were played on `a0226dd`, which differs only in the tracer's settings and in when the
optimiser stops.

| storm cycle, s | second run | third run |
| --- | --- | --- |
| 380 areas | 6.2 to 6.6 | 4.7 to 4.9 |
| 1,520 areas | 14.8 to 15.9, on twice the cores | 8.8 to 8.9, on four times |

The ratio is 1.8, and the aim was 1.5. [The solve](scheduler.md) fell from 4.1 to 6.8 s to 1.9 to 2.4 s in a storm, but
the areas got faster too, so the ratio is what we had projected before either change. This is where the 4 s go:

| s, in a storm | 380 areas | 1,520 areas |
| --- | --- | --- |
| the slowest area saves | 3.6 to 3.9 | 4.6 to 5.3 |
| the solve | 0.36 to 0.41 | 1.9 to 2.4 |
| upload, check and publish | 0.12 to 0.13 | 0.5 to 0.7 |
| deliver, verify and report | 0.4 to 0.6 | 0.9 to 1.0 |

The 99th percentile of areas is only 0.6 s later, so the first row is mostly the slowest of four times as many machines.
The two fleets also had different machines as their active scheduler. Only the operators were multiplied: the registry and the
schedulers were the same size. We would next solve on the summaries that have arrived while the slowest areas finish, and start
the real solve from those prices. The scheduler is idle for those seconds.

A cycle after a storm solves more slowly, 2.7 to 3.6 s. All its summaries arrive within a second, so we think that the
scheduler is still preparing them when the gate closes. We didn't confirm it.

One thing broke. The burst's client named revision 0 of every area's ties, which the registry now refuses for an area
that has one. Its other modes enrol no ties, so nothing had shown it. One run was also lost to our own slip: with 1,520
areas, `conduct` and `feed` take about 20 s to read the fleet, and we gave them a start time 15 s ahead.

Power loss on all five replicas took 4.0 s, against 2.4 s in the second run. That includes their time off, which we
didn't measure apart. The burst was slower too, 1.6 to 2.1 s against 1.4 to 1.7 s, now from 40 separate two-core machines.

The three systemd units were started for the first time, under systemd in a container, with the deployment guide's
cluster. They published and verified schedules, and came back after SIGKILL. Nothing needed changing.

## The fourth run

This was the first with the realistic mix and with outputs. [The figures](../docs/figures/many-machines.md) miss every
storm target but the one for outputs. The plain fleet first looked slower than in the third run, so we ran `fc1ba1d --outputs` on the same
machines. It took 7.2 to 10.2 s, against 6.8 to 7.9 s. So the storm has gained little here, and the third run's 4.7 s is no yardstick for it.

Between the two builds the next cycle fell from about 6 s to 3.5 s. The storm's ranges overlap, and the machines differed. City meshes
set its length. The solve takes 24 to 26 steps where `fc1ba1d` took 16.

A gate 3 s after the update finds a third of the areas with no summary at all. We think that an area which waits for its turn saves
no coarse summary meanwhile, and didn't confirm it. We would next have every area on a busy machine save one before any starts its full one.

Two slips were our own. The storms of 1,520 areas were 25 s apart, which was too close, and there was no time to run them again. And we first copied
that run's histories before its last schedule, so `recheck` found three promises broken. The same run's whole record has none.
