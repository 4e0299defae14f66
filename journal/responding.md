# Networks that respond

## The problem

[The readers refused](unmodelled-equipment.md) all equipment that acts by itself, SimBench's HV+MV grids among it. The tracer, the prover and the bounder are tuned kernels,
so each design was judged by how little they must learn. The proofs are in [curves.md](../docs/internals/curves.md) and [regulators.md](../docs/internals/regulators.md).
The options that lost were reasoned about, and not built.

## Q(P)

| option for a flexible plant | verdict |
| --- | --- |
| Hold it on its plan | Loses all of its flexibility |
| Its chord, with the gap as a bounded deviation | For a curve that absorbs 0.48 of the rating from half power on, the gap is 0.24 of the rating, at every limit |
| The gap as an edge's term | It is at most the change of slope times Σλ_jλ_k \|P_j − P_k\|, over the pairs that straddle a knee. That keeps the whole range, but needs a term on injections in every sweep. It is the next step |
| **One straight stretch a period** | Chosen. Blends stay on the curve, so the network's proof is unchanged. It loses what is below the knee |

The tracer needed no new data. A stretch is the diagonal of a rectangle whose half range of Q has a sign, and its two positions stay equal.

Narrowing the period's own range to the stretch would have been less code. But when a new forecast lifts a plant over its knee, its old output would be clamped up to the knee.

## Regulators

| option | verdict |
| --- | --- |
| A fixed ratio, and the taps' travel as a deviation | Loses all that the regulator is for |
| A split busbar for each | Its devices would have to follow their own busbar's voltage, and its power wouldn't pass through the network in front |
| A ratio for each witness | The network would differ within a blend |
| **A row whose voltage starts afresh, with the dead band in the lanes of forecast error** | Chosen. Each sweep down changes by one case |

For the ends of the taps:

| option | verdict |
| --- | --- |
| Voltage limits on the parent, with room for the rated drop | A drop of 18% is more than taps of ±13.5% have |
| The substation's guards | They need a range for the supply, which here is the parent's own voltage |
| **Probes: impedances that sum to 0, with voltage limits between them** | Chosen. They are exact, and no kernel knows of them |

At first `outer` took the band as a limit. A model reviewer found a lawful state at the last tap 3.3 MVA outside it, so it now leaves the ratio free.
On the tests' areas with short taps, the median set went from 90% of `outer` to 73%.

## Results

| measure | result |
| --- | --- |
| A feeder of six buses with two fixed plants on curves, replayed in pandapower | From 114% loading and a miss of 1.23 MVA in 0.3.0, to 99.9% and 0.08 kVA. It keeps 94% of Ipopt's width |
| The same with a line regulator | From 1.058 pu against 1.05, to within it. It keeps 98% of Ipopt's width, with a tolerance of 1.8 kVA, before [0.5 more for the verifier](bugs/verifier-refuses-play.md) |
| SimBench's `1-HVMV-urban-all-0-sw`: 1,791 buses and 15 banks, for 96 periods | 0.8 CPU seconds, and 0.8 with the taps locked. Its tolerance is four times the worst miss seen |
| Twelve generated areas of 500 to 900 buses, with half of the plants on curves | 0.9 to 1.3 times the CPU time without curves |
| Their sets' areas, against the same with no curves | 94 to 98%, but 48 to 83% on the three weak feeders. A curve really takes some of that. But `error_mva` also grows three to six times there, so the stretch and the error's disc probably cost much of it |

The times are single runs of the dev build, on a busy machine.

## Later additions

[Injections that follow their voltage](responses.md) have their own entry. Of these, only the chosen options were built.

| problem | chosen | lost |
| --- | --- | --- |
| A plant must pass its knee | The day finds caps by a power flow, and stores them. The summary, the fallback and `check` then agree with no retry | A retry in the summariser: more exact, but each caller and the evidence would have to know |
| Taps run out | The day widens the band, only where no dispatch avoids that | The held voltage as a clamp of the probes'. Its knee gives each long edge a gap of about 0.15 in w, against 0.04 of room at the upper limit, so it would shrink the sets that now work |
| Switched shunts | Any step, as a disc | A steep ramp plus that disc, which credits their support but has currents see twice their size |
| Twin transformers behind a regulator | One branch, as for a bank | Meshes behind a held bus: the tracer's core and the power flow's order both assume that none is |
