# Injections that follow their voltage

## The problem

Grid codes require Q(U), and the readers refused it, with P(U) and every load that follows the voltage. Left out of the model, a Q(U) curve had taken a certified dispatch to 110% loading.
The proof is in [responses.md](../docs/internals/responses.md).

## Options

| option | verdict |
| --- | --- |
| The response's whole range as an error | Not built. The tolerance would be that range |
| Its slope as a shunt, and the rest as an error | Not built. A dead band leaves a large rest, and shunts don't change by period |
| States at rest, a gap for each term, and the slope as one more feedback of the unit | Built first, and sound. It passed every small case, and failed at scale |
| **The same, with the slope solved for along the branches** | Chosen |
| Teaching the meshes' kernels | Not built. A stub puts each response on a plain branch, for a weaker bound on what comes back through the mesh |

The wrong guess was that real curves are gentle. With IEEE 1547's curve on half of the solar plants, ten generated areas have a feedback of 0.36 to 0.73. The unit took that as magnifying, where it damps.

| `a002` of `generate --seed 1`, feedback 0.51 | contraction | the tube |
| --- | --- | --- |
| by the unit | 0.72, and 0.91 in the tube that this called for | failed until every witness was pulled |
| solved along the branches | 0.10 | held at the second try |

Two later changes went in together, so neither has a figure of its own: a ramp's gap shrinks with the depth beyond it, and the tube takes the gaps as a whole.
On the weak feeders of `a009` they took the first tube's fall from 0.22 to 0.13, and the sets' area up by 28%. On `a002` they changed 1%.

## Results

Times are single runs of the dev build on a very busy machine, for 2 to 8 periods. Each is against the same area with nothing that responds, whose true region differs.

| area | its responses | sets' area | CPU time |
| --- | --- | --- | --- |
| Feeders of six buses, replayed in pandapower | Q(U); loads | 97% and 99% of Ipopt's widths | |
| Two radial areas, and weak feeders | every load | 99 to 113% | 2 to 4 times |
| The two radial areas | Q(U) on half of the solar plants, against those at no Q | 81 to 100% | 3 to 9 times |
| The weak feeders | the same | 31% | 9 to 16 times |
| Two areas with rings, and one with long mains | Q(U) on a quarter of the plants, Q(P) on half, and some loads | about 95, 46 and 36% | 26 to 115 times |

So the aims of 95% and twice the time are missed, and by far where there are many curves on a weak network. That is why `generate --responding` gives Q(U) only to plants of 0.2 MW or more.

In pandapower, with its controllers running, over 70 random areas of up to 11 buses kept every limit and their exchange. Three generated areas with 183 to 235 curves did so in the referee's power flow.

The verifier at first refused 6 of 681 random areas' summaries. It finds the gaps between the pulled witnesses, and a small pull can make an edge straddle a knee that the prover's did not.

| tried | refused |
| --- | --- |
| A tenth to spare in the prover's gaps | 5, mostly others |
| A tighter bound on A + Cs in the verifier | the same 6 |
| **The prover counts a knee that a pull of a fifth could reach** | 1, whose cause is unknown. The figures above are from before this |

Bounding a loss by the box of a flow's deviation, and not its disc, [gained nothing](alternatives/responses-boxed-loss.patch) on the weak networks.

[Curves at scale](curves-at-scale.md) goes on from here.
