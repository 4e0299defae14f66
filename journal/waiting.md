# Loops that wait for memory

## The problem

[An earlier profile](flat-profile.md) found no large part, and little to gain from the caches. But it compared one copy with 32, and one copy waits too.
The tracer, the proof and the outer bound take turns in each period. Each leaves few of the next one's tables in a cache of 1 MB.

`perf` charges a wait to the instruction after it. So sort its samples by whether the instruction before is a load, and then by address. With AVX2 on a busy AMD EPYC,
34% of a summary's samples followed a load, and 18% a scalar one. Most of those were in lists that are read in order, several at once.

## The change

`grid::cache::ahead` and `behind` wrap an item of such a list, and ask for the one 2 KB further on. Times are processor seconds for generated areas with forecast errors, as a share of
an earlier build's that ran beside them. They are good to about 1%.

| lead | none | 1 KB | 2 KB | 4 KB |
| --- | --- | --- | --- | --- |
| time | 0.971 | 0.945 | 0.921 | 0.936 |

**Roofline.** With no waits at all, a summary would take 0.66 of its time. This gets 5% of the 34%. The rest is spread over gathers by bus and device, and over many short loops.

## What failed

- **A mesh's blocks in strips of eight lanes**, so that AVX2 spills none: no faster ([patch](alternatives/tracer-strips.patch)).
- **A table of the loops' admittances** in the outer bound, in place of a sweep: no gain on street grids.
