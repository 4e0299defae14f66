## The second run

This was on `8360eb9`, and [the benchmarks](../docs/benchmarks.md) have its figures. The storm fell from
28.4 s to 6.2 to 6.6 s, and gate to published from 2.2 s to 0.7 to 1.3 s. The machines differ between the runs:
the replicas had four cores, not two, and only 14 two-core machines could be had, so 26 operators shared larger ones.

Reports no longer wait a second behind the next cycle's uploads. Summaries are a third of the size, uploads are
throttled and the replicas are larger, so we can't say which of those cured it.

We expected the registry to be the limit at 1,520 areas, with 1,520 connections and four times the uploads.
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

## Not done

- Forty separate operator machines, and four times as many for 1,520 areas. They could not be had, so that fleet
  ran on twice the cores.
- A slow disk on the leader. Only a follower's was slowed.
