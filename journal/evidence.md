# Storing evidence, and reading it back

## The problem

A period of a 1,900-bus area has about 85 dispatches of 2,100 positions. Laying them out and compressing them with zstd
took 85 ms a day, which is a tenth of the time that a 10 s cycle allows. Every area then reads
its evidence back at the same moment, after the gate.

## Packing witnesses

In kB a period. The last commit with zstd is "Share a day's set-up between its coarse and full summaries".

| form | 1,898 buses | 909 | `rural` |
| --- | --- | --- | --- |
| high bytes alone, which loses the large devices' precision | 177 | 89 | 59 |
| zstd, four witnesses together (estimated from the file's size) | 85 | | |
| a table of 254 recent columns, of 4 dispatches | 115 | 68 | 33 |
| the same, of 8: chosen | 115 | 67 | 32 |
| the same, of 16 | 126 | 71 | 32 |
| of 8, with a table of any size | 112 | 66 | 31 |

We expected most positions to sit at the end of a range, or to match the neighbouring witness's. Only 35 to 38% do
on generated areas, so a bit mask of changes saves little. What repeats is whole columns, since the tracer moves a
section's like devices as one.

Packing a day takes about 10 ms. Evidence is about a third larger, which costs about 4 ms more to write.
Left to the compiler, turning eight rows into columns cost twice as much as the table. Three explicit byte shuffles do it now.

A page's BLAKE3 digest became a CRC. It is there to show a torn or lost write in the area's own file, and
every dispatch is checked by a power flow anyway. The digest was a tenth of a verification.

## Verifying

Profiles found no one large cost. Run side by side on eight generated areas, with evidence on disk, these took a day's
verification from 22.4 ms of processor time to 17.4. That is 0.2 s for 380 areas on 32 cores.

- Pages are read once, with no copy, and their hints are not parsed.
- Eight cases go into the power flow's lanes in one pass, where each used to cross all of memory alone.
- Flows that only steer the aim stop two rounds sooner. The last one, which judges the limits, is as exact as before.
- Triangles are tried nearest first.
- A store that is within its limits takes one division, not three.

What is left is a fifth each of power flows, blending and reading pages. Reading only the bundles that a blend needs would
save about a tenth. It needs a checksum for each, and was not built.

## Half the size: missed

Pages are now **0.63 of their size** over 13 areas of two generators, from 0.54 to 0.69. Packing takes about 2.5 times as long, which is 2% of a summary.
Over a whole period, 44% of the columns repeat another. These are kB a period for the rest, from a model of each form, for an area of 487 devices:

| each distinct column is stored as | kB |
| --- | --- |
| it is | 50 |
| its difference from the last in the order of their sums, in the bits that each eight need | 38 |
| the same from the nearest of the last 8 | 26 |
| **of the last 16** | about 25 |
| of all | 23 |
| that, differenced between dispatches too, at its entropy | 18 |

An entropy coder would read several times as slowly after the gate, by our estimate, and wasn't built. The rest of a page was a third of it or more. Its edges and prices now have 16 bits, and its lists name repeated numbers.

Positions of 124 steps in place of 248 took off only another 7%. They also cost one area 0.5% of its set and a quarter more proofs, so we kept 248.

## Half, with fewer witnesses

A page of a 1,900-bus area had 70 kB: witnesses 42, lists 12, index 5, triangulation 6 and hints 2. `zstd` now takes the lists, the index and the triangulation together.
By a model with `zlib`, that is 8 kB less. It would take as much off the witnesses, but a verification would then have to expand three times as many bytes.
With 38 witnesses a period for 54, evidence is **0.48 of 0.3.0's** over 32 areas, from 0.26 to 0.54. Earlier pages of version 7 have another mark, and still read.

Packing takes 0.57 of its time, for the same form. Four dispatches' bytes cross the prover's own transposition in one number, a hash finds repeated columns before the sort,
and only a column's first 64 dispatches choose its neighbour.
