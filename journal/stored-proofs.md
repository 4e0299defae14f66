# Stored proofs that outlive their prover and their readers

## The problem

`check` needed three things to stay exactly as they were when a summary was made.

- **The prover's bits.** Forced onto the path that a changed prover takes, it refused 16 of 32 fresh summaries. It chose the poles' places afresh
  from the new bounds, so even a tighter proof could fail. We had already frozen one prover, and kept branches for a second.
- **The readers.** `check` parsed the files again, so each change of meaning added an edition. Thirty files of `grid` knew of them.
- **The outer bound's search.** Other prices gave another polygon, and that rejected a safe set.

The figures below are from a corpus of 601 summaries: 247 by 0.3.0, 276 by 0.2.0 and 78 by 0.1.0. Most are of generated areas of 40 to 3,000 buses, in every
mix, over 8 to 96 periods. We gave them forecast errors, wide bands, split busbars, limits on the exchange, end charges or no reactive power, and made some coarse.
Times are of the dev profile, on three cores of a heavily loaded machine, so trust only large ratios.

## Who decides

[The verifier](../docs/internals/verifier.md) has the last word. The question was what to try before it, since it takes about a hundred times as long as the fast prover.

| before the verifier | 0.2.0's summaries that are still current, about 217 | its `city-mesh`, 12 periods |
| --- | --- | --- |
| The old release's own arithmetic, as in 0.3.0 | | 0.7 s |
| Today's prover, then its thorough proof, period by period | 452 s | 23 s |
| The same, with the verifier's exact test on the thorough proof's cells: chosen | 102 s | 5.6 s |

The second row showed that the fast bounds were nearly always good enough, and only the poles' places failed. A prototype took those places from the stored
cells. The exact test needs no places at all, and already existed, so evidence stores no further choice. We had expected to store tube widths and an order of elimination too, and the verifier needs neither.

We considered sending the whole day to the verifier after any failure. That is simpler, but about 3% of periods failed, and so most days would have gone.
Mixing is sound because both judge the same pulled witnesses, and the links' check needs only their frames and pulls.

All 601 check by default, with their outer bounds confirmed. Those of 0.1.0 and 0.3.0 still did once the bounds on forecast error had been tightened. The prover lost its three branches for evidence 5, and knows no edition.
The frozen prover of 0.1.0 was [deleted later](first-prover-deleted.md).

A running area never proved its own older summaries again. It reads the stored cells to steer by, and judges the outputs by a power flow.
So it depends only on how positions decode, which is part of the format.

Each of 122 mutants of the network proof summarised twelve small areas. Of those, 29 changed no summary, 73 changed some that the verifier still confirmed,
and 20 made one that it refused. An unsound bound mostly eats only the slack of the others.

## The day

| form | why not, or why |
| --- | --- |
| The files, and an edition | Every change of meaning keeps the old reader for ever |
| `postcard` of the structs | A new field needs a new version, and a copy of the old structs |
| Each period multiplied out | It would depend on no code at all. But 96 periods of 3,000 buses and devices are over 10 MB |
| Named columns, with zstd: chosen | A missing column has its default, so a new field needs no version. A macro makes a field with no column fail to compile |

Only the last was built. A column of defaults is left out, so an older program refuses only the days that use something new.
The rules that multiply a day out are still code. `evidence-7.tar.xz` pins them, and a changed rule needs a field to switch it on.

| growth of `evidence.bin`, 96 periods | full | coarse |
| --- | --- | --- |
| With the day, seven areas of up to 3,000 buses | 0.4 to 1.2% | 3.0 to 7.1% |
| And with the devices' ids and the patterns compressed, five of them | | 2.5 to 6.7% |

So a large area's coarse evidence misses the aim of 5%. The summaries themselves were the same, byte for byte.

A calm cycle writes only a page or a few, and the wiring is as large as one. So the day is two blobs, and a carried period lends its wiring to the next cycle.

Files that differ from the stored day have either been edited, or are read otherwise now. The first must be refused if the set no longer holds, and the second only
warned of. So `summarize` records the files' digest. An archive holds the files themselves. We first gave both the warning of an old edition. A reviewer, a model, forged an easier day and showed that an audit would pass.
Nothing can tell such a day from one that an earlier reader made. So every command refuses it, with a message of its own. No honest evidence meets that today. A later reader that is stricter will make some do so, and must then settle it.

## The outer bound

We wanted to move only its search out of `certificate`. But the first pass finds prices and sums their terms in one kernel, so all of it became `bounder`, on which no safety rests.

It needs no edition either. A disputed facet gets every bound that we have, and their common part decides. As a trial we made the careful pass stop early on meshes and wide bands.
Of 22 such summaries, 17 were still confirmed. The other five were within 0.002 to 0.7 MVA, and would have been rejected before.
Aiming at a disputed facet from both ends of a wide band confirmed two more, and left at most 0.05 MVA.

## Dispatch

Its search is now `dispatcher`. Mended outputs used to rely on the mender's own clamp, and now pass the devices' check in `certificate` like any others.
