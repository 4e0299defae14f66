# The proof's time with forecast errors, and on other people's grids

This follows [the laterals](laterals.md). We set out to reduce each low-voltage grid to a few coordinates, with proof, for which a study had measured a ceiling of 2.3 to 3.2 times.
**We didn't build that.** Times are ms of one summary by `perf`, on a machine so busy that equal runs differ by a quarter. So only parts that ran side by side are compared.

## Where the time went

Ten ordinary generated areas with errors of 5% and 10% took 1,148 ms each. The proof had 274 of those, the tracer 287, and set-up about 270. No kernel of the proof had over 2% of the whole.

| finding | what followed |
| --- | --- |
| All work on the laterals' rows and devices is about a tenth of an area | A reduction in the prover alone can't gain more |
| The tracer already moves a section's devices as one, and stored witnesses have about seven distinct columns for each lateral | Four coordinates would gain the tracer little. Much of the study's ceiling was set-up, which is cheaper to mend by itself |
| With errors, a day ran 50 to 150 proofs of a centre alone | The summariser now runs few |
| The tube's first guess at a fall was 2 to 20 times what it found | It is 0.01 plus a fifth of the errors, not half |
| In areas with rings, the proof takes nearly four times as long, and a ring's rows are most of the trunk | Clusters, and tables by place |
| In one independently generated area, 299 of 364 laterals have no device | Idle laterals |

## What each change gained

With AVX2. Each figure is against parts of the same run that didn't change.

| change | gain | the sets' area |
| --- | --- | --- |
| AVX2's own shuffles for every tile, which [we had rejected](laterals.md#what-failed) at 3% | The laterals' turn takes a third of its time. The trunk's and the meshes' terms gain about 15% | the same |
| Exposures in lanes, with those shuffles | A third off summing the devices | the same |
| The narrower guess | None that we could measure | −0.02% over 13 areas, which is the search's noise |
| Clusters, idle laterals, and states that settle to 0.008 and 0.001 | On five areas with rings: a quarter off judging edges and the laterals' terms and sweep, and two fifths off the sweep down. Under a tenth of their proof | −0.01% |
| States and terms by place | By their sizes, 1.5 to 7 MB less in an area with rings. The trunk's terms visit only its branches | the same |
| Exact responses to forecast error only in the sweep that is read, and an edge's ends from a window | A tenth off four meshes' sweeps, and a fifth off judging them | the same |

## What failed

| try | result |
| --- | --- |
| Laterals three and ten times as loose | A sixth and a quarter fewer of them, and no time saved. Single areas lost 1.6 and 2.0% |
| Strands of nearly three times the drop, and bundles of twice the blocks | Nothing |
| [Closing the voltages' feedback over the rows' own w alone](alternatives/proof-divisors.patch), so that a mesh needs no second sweep | With one sweep, two street grids lost 2% and needed more proofs. With both, they gained nothing |
| Gathering an edge's ends from blocks, lane by lane | 250 instructions, which is no better than the shuffles were. A window of 256 values needs no bounds |

The poles' edges are three fifths of all terms. We weighed a majorant from the spokes for them, on paper. It would serve for the limits of a stiff tree, but the exchange's sag would grow by about half, and
each facet moves in by 8% of that. An exact exchange needs a second, adjoint sweep through rings and strands, and a mesh's terms have no sign to build a majorant on. Kept to the laterals, it would save 4% of an area.

## The roofline

[The count for a radial proof](laterals.md#the-roofline) stands, at 1.35 ms for 2,600 buses, and it still takes about twice that. In annotated profiles of the largest kernels, a quarter to a half of the time is at
loads that miss the cache, and with AVX2 a fifth to a third of the instructions move values to and from the stack.

## Mutants

Of eleven new ones, three of them the verifier's, one survived: a cluster that takes its leader's unit. It has a test of its own now. Two older ones had stopped compiling, so the list hadn't run as it stood.
