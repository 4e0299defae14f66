# The certificate

[A later entry](network-proof.md) replaces the terms, the gains and the one mesh that are described here.

## The problem

A summary must be proved under the full AC equations, and must still keep 98% of the true region.
Feasible witnesses prove nothing about their blends. The whole budget for a 10 s cycle is about 0.9
CPU-seconds an area, and we gave the proof 0.25 of that.

## The first design: complex voltages

It bent a trial state along each edge, to cancel the second-order mismatch, and put a contraction's
tube round it. It is the parent of commit "Prove cells in flows and squared voltages". What it taught us:

- Pulling from the quadratic bounds, in one pass, can fail only at the centre. A repair loop isn't needed.
- `f32` is enough, as a sweep's rounding is bounded by the same sweep on magnitudes.
- Ranks matter. If a failing edge pulls both its ends, three samples keep 0.74, 0.91 and 0.85 of their
  region at noon. If it pulls only the higher one, they keep 0.83, 0.98 and 0.91 with the same witnesses.
- Inner edges matter too, since the facets that slope with energy use rest on them.
- Its third-order terms needed maxima over neighbouring vertices, which were half of its 900 operations
  for an edge and a block. Cheaper carries lost 1 to 5% of the reach (`alternatives/certificate-shared-carry.patch`).

It took 35% of an area's time. Worse, its tube was mostly error in the voltage's angle, which harms no
limit. On congested areas that pulled the poles by two thirds, and a day's trading kept 0.44 to 0.60 of its ceiling.

## Flows and squared voltages

In the branch-flow form a tree has no angles, every limit is linear, and a blend's only error is that
it has less loss. We bound the feedback of that error without its sign. The error is then of second
order, not third, but no edge depends on any other witness, and the maxima over neighbours go.

For loops we weighed three ways on paper, and built the last:

| way | why not, or why |
| --- | --- |
| loop flows as extra unknowns on a spanning tree | bounds without signs grow with the number of loops that share a path, and by our estimate stop contracting near 40 loops |
| logarithms of voltages everywhere | no special case for loops, but the feedback is about four times as strong, and complex at every bus |
| **the mesh as one complex step, in its root's frame** | keeps the elimination's tight M. Its buses and terminals become ordinary rows, and the substation's transformer, which has most of the angle, stays on the tree |

Both provers on the same witnesses, 16 periods, in turn on a busy machine. Errors are for an edge's
middle, and like pulls are percent of the region's radius. Each cell gives the first design, then this one.

| area | buses, core | ms a period | MB | rim's pull | inner pull | poles' pull | vertex error | rim edge's error |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| urban | 2,973, 1 | 8.1, 3.3 | 12.5, 7.4 | 0.11, 0.12 | 0.01, 0.03 | 0.1, 0 | 0.005, 0.003 | 0.005, 0.032 |
| generated | 1,818, 1 | 5.7, 2.4 | 9.4, 5.8 | 0.11, 0.12 | 0.39, 0.42 | 8, 0 | 0.028, 0.008 | 0.020, 0.062 |
| congested | 829, 1 | 3.5, 1.4 | 5.1, 2.9 | 0.12, 0.12 | 2.2, 1.2 | 67, 0 | 0.031, 0.010 | 0.022, 0.062 |
| meshed | 1,206, 110 | 3.8, 2.1 | 5.8, 6.2 | 0.06, 0.08 | 0.19, 0.22 | 1, 0 | 0.030, 0.010 | 0.018, 0.053 |
| congested | 1,655, 121 | 9.9, 5.0 | 13.1, 11.3 | 0.07, 0.06 | 0.95, 0.96 | 68, 0 | 0.042, 0.018 | 0.012, 0.030 |
| congested | 1,839, 220 | 11.6, 6.8 | 14.4, 15.8 | 0.06, 0.09 | 0.69, 1.6 | 19, 0 | 0.035, 0.017 | 0.008, 0.033 |

With 8 witnesses it is 5.7 times as fast. We had aimed at 4 times throughout and several times less
memory, and **missed both**. Rim edges are looser, by up to 0.1% of the area. We chose it for the poles:
the congested areas now keep 0.88 to 0.89 of their ceiling. Three areas with five times their usual devices
keep 1.4 to 2.2 times the region that they did, though the search for witnesses improved in between too.

### Wrong guesses

- We counted 150 operations for an edge and a block, and expected 6 times the speed. But half the time
  now goes to the witnesses, and much of that is moving their 32 bytes a row through memory.
- The first tube was closed by a sweep on the largest losses alone. In meshes it was four times too
  wide, and cost a least pull of 13%. Guessing the widths, and checking them against the real terms, removed that.
- One set of slopes for both the contraction and the deviations is simpler. Two sets, and a separate
  width for falling voltages, cut the worst rim error from 0.049 to 0.033.
- One bound on falling voltages for all buses halves the steps' memory. It loses what less loss gives
  back at lower limits, and the inner pull rose from 2.3 to 3.4.
- Judging any chain of six buses as one doubled the rim's pull, where the chain crossed a transformer.
  Limiting its impedance to half of that above it keeps the gain, a quarter of the time, and loses 0.005.
- Taking the mesh four groups at a time, and storing witnesses batch by batch, each changed the time by under 3%.

### Tuning it

The proof was still 35% of an area's time, with a flat profile: no loop took over a sixth of it. Runs
on a busy machine differ by 25%, so we replayed recorded proofs of eight generated areas, with the old
and the new program pinned to one CPU at the same time. The ratio then repeats to about 1%.

| change | time | kept |
| --- | --- | --- |
| one pass from a row to its parent, tiles turned in registers, no paths to limits that no blend nears | −1% | yes |
| power flows settle at 1.5 × 10⁻³, not 3 × 10⁻⁴, and their running sums stay in registers | −5 to −6% | yes |
| settling at 8 × 10⁻³, for 2 to 2.9 rounds where there were 3 to 3.8 | not paired | no: vertex errors grow by up to 58% |
| a block's groups 8 or 4 at a time, to fit the first-level cache | +6%, +10% | no |
| the mesh's sweep pruned to the watched terminals | 0% | no |
| a loop of its own for groups that have only edges | 0% | no |
| reading the states ahead, before writing them or before the terms | 0%, +3% | no |

Six other areas gained 4 to 14%, and 9% together. Their mean vertex error grew from 3.4 to 3.6 kVA, and
their mean pull from 0.2236% to 0.2242%. The worst run was a radial area of 1,167 buses, once 20% slower.
We had hoped for far more. The failures suggest that the time goes to the arithmetic and to the number
of bytes, not to their order, so a large gain needs fewer witnesses or smaller states.

## One pass from the voltages

The proof was still the largest part of an area's time, and its time for each bus doubled when other
processes competed for the cache. Two fifths went to the witnesses, two fifths to the terms, and
a twelfth to the limits. Each witness's state, 32 bytes a row, was written out and read back.

We now keep only the squared voltages and the summed injections. One more sweep up the rows gives a block's
states, and the tube, the terms and their spread take that block at once. The old design is the parent of commit
"Prove each block of rows in one pass, from the voltages alone". Taking the voltages as given moved what
the power flow leaves unsettled from the quadratic equation to the linear one, and the rest followed:

- With lw = |F|² exactly, a blend's residual is a variance. An edge needs 6 values and no curvature, where it needed 8.
- The last sweep stands in for a round of the power flow, so two rounds do for three.
- A term's centre has one sign, so centre and radius fit one lane, and one turn of a tile moves both.
- Twisting each flow removed a complex product from every row of every sweep.

We replayed recorded proofs with both programs in turn, by CPU time, with every core busy. These areas
are from `flexgate generate --areas 10 --seed 90417`, and the last from `--buses 30000-30000 --seed 4411`. We chose
the size of stretches on four of the ten, and tuned nothing else on them. Each cell gives old, then new.

| buses, core | ms a period | MB | rim's pull, % |
| --- | --- | --- | --- |
| 705, 1 | 0.89, 0.60 | 2.6, 1.7 | 0.133, 0.134 |
| 1,448, 1 | 2.9, 1.5 | 5.5, 3.7 | 0.188, 0.187 |
| 2,828, 1 | 5.9, 3.5 | 9.6, 6.1 | 0.154, 0.154 |
| 1,509, 193 | 5.7, 3.9 | 9.9, 7.3 | 0.424, 0.429 |
| 2,210, 196 | 6.7, 4.7 | 12.2, 8.5 | 0.177, 0.176 |
| 30,000, 1 | 70, 46 | 112, 71 | 0.301, 0.299 |

Over 25 areas it is 1.6 to 1.8 times as fast, 1.4 to 1.6 on AVX2, and holds two thirds of the memory. Vertex errors fell by
5%, and the poles' edges' rose by 0.5%. We aimed at half the time and half the bytes, and **missed both**. Small areas gain
1.3 to 1.4 times. A proof of 8 witnesses gains only 7%, since a batch now has 16 lanes for them.
Single runs ranged from 0.9 to 2.4 times, as the machine's load changed.

| change | effect | kept |
| --- | --- | --- |
| the one pass alone | 1.4 times as fast, with vertex errors 23% larger | yes |
| counting each row's roundings exactly, one more step of the mesh's iteration, a narrower tube below | vertex errors 6% smaller than at first | yes |
| asking for each dispatch when its batch is due | they are never all in memory | yes |
| whole subtrees as stretches | fewer steps to store and judge, for no more pull | yes |
| side branches in a chain's stretch too | 4% less memory, but up to 7% more pull | no: commit "Judge only chains and whole subtrees as one" |
| the mesh's steps sorted so that neighbours don't wait for each other | its sweeps from 13% to 8% of a meshed area's time | yes |
| prefetching the next block | nothing that we could measure | no |
| unrolled edges, no search for a row's gauges, no first fill of the voltages | 1% | no |

Two things surprised us. Inlining the whole pass into one function took four minutes to compile, so each stage now
chooses its instruction set itself. And on AVX2 one spilled register took an eighth of the time in one run. The stack
frame wasn't aligned, so we suspect a store across two pages. It has not recurred since the frame has an aligned local.

### What is left

The profile is flat, and removing scalar work gained nothing, so the vector arithmetic is what counts: about 45
operations for a row and a group of terms, which is a third of the time. Large gains need fewer terms or fewer rows.

- 14% of buses are in subtrees with no flexible device. Leaving their edges out would save about 4%.
- A third are in chains with none. On paper, bounding such a row's terms by its neighbour's adds about 2% of the chain's
  largest residual to every vertex, which is ten times what we could accept.
- Going feeder by feeder through the power flow too needs the busbar's voltage first, and the devices in order of feeder.
- The tracer's voltages would save a tenth, but a checker would then need them in the evidence.
- Setting each bound to zero in turn shows that the interval of 1/w, the flow's feedback and the voltage's feedback
  are each about a third of an edge's error. Gains for each edge would cut them, at the price of maxima over neighbours.

## Forecast error

We built two meanings for solar error. Both treat a load's error as a disc. The figures are the share
of the region that is left, on rural, meshed and a generated area.

| load, solar | a disc for solar too (commit "Tell the tracer what the proof sets aside for forecast error") | **firm power** |
| --- | --- | --- |
| 0.02, 0.05 | 93%, 91%, 88% | 98%, 98%, 97% |
| 0.05, 0.10 | 86%, 82%, 75% | 96%, 96%, 91% |
| 0.10, 0.20 | no summary, 63%, no summary | 92%, 93%, 83% |

The disc charges a cloud against the upper voltage limit, which a cloud relieves, and charges it even
when the plant is curtailed. It also lets the exchange move by the whole shortfall. Firm power keeps
the exchange, but always gives up that share of the solar energy. A one-sided, signed bound would avoid
both costs. We didn't build it.

## Do the tests have teeth?

We weakened one bound at a time, and ran the physics' tests. All 24 changes below fail some test.

| tests fail when this is | bound or step |
| --- | --- |
| halved | the interval of 1/w, the flow's feedback, a vertex's term, either side of a misfit, the loss that clears a terminal |
| removed | the voltage's feedback, the rounding of flows, the centre's lost bits, an edge's high end, one or both swings |
| left out | the twist of devices, loads, impedances or the exchange; a stretch's side branch or its lower rows; the trees' strays at a mesh; a watched terminal's steps |
| wrong | an edge's weights, its second end, the order of the mesh's steps, a stretch hanging from a branch |

Sampling blends missed seven of those, because other bounds' slack hid them. So `src/physics/tests.rs`
checks those bounds against their definitions.

On the earlier design, the tests also caught a halved forecast error, a missing θ, δ or band radius in the mesh, missing
feedback in a current limit, and ten times an edge's share. They passed without the mesh's δ′ or the
interface's dip inside the band, and with a falling voltage's credit doubled. We didn't repeat those.
