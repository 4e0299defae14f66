# Areas that took the search many times the usual work

## The problem

A generated area took about 1,000 Newton steps and 98 proofs a day. Other generators' areas took up to 24,000 steps and 330 proofs, and their sets were smaller too.

The machine was overloaded, so we went by counts, which the summariser's example `work` prints. Logging each slow lane's gap, excess and multipliers showed three faults.
**Size** is the mean (P, Q) area at full `energy_use`.

## Three faults

| fault | cure | by itself |
| --- | --- | --- |
| A tether stayed where an earlier period's load had put it. Where loads move further than devices can, it lay outside the region | `Goal::Guided`: it moves with the lane's last dispatch, and acts only along the boundary | A linked town: 4,134 steps and 227 proofs to 1,068 and 98, with 1.6% more size. Over 32 areas, 9% fewer steps. Either half alone gave 6 to 7% |
| On a wide band, a centre's aims at floor and ceiling overlapped, and the section's one multiplier flipped between them | A soft aim takes at most 0.4 of the room between them | A wide band's centres and poles: 4,533 steps to 802 |
| The travel of a substation's taps is a disc about ten times the size of its flows, far off centre. Its loading is always near 1, and it took the reserve of the rating beside it | The tracer stretches it to the scale of the flows, and the step knows the corner between two limits | A cable area: 24,228 steps to 1,498, with 23% more size. In the test, 4,956 steps without the stretch, 312 without the corner, and 173 with both |

**Wrong guess:** that the corner alone was the third cause. By itself it gained nothing.

**The first cure had a cost, which the means hid.** Stale tethers had pushed probes into corners. Without that, boxy regions lost up to 0.9% and their `error_mva` trebled.
On nine such areas, taking out each mend alone:

| without | size | `error_mva` | the tracer's work |
| --- | --- | --- | --- |
| a slack tether at a corner | −0.21% | +32% | +10% |
| keeping one probe on a flat side | −0.12% | +32% | +8% |
| tracing again, before the proof, when a corner seems missed | −0.03% | +6% | −2% |

## Retries

Over 32 areas, all retries together were worth 0.2% of size, for 17% more proofs. We moved 40 settings at random in 455 pairs of summaries, and fitted each one's effect.
A period is now retried when it loses a whole tolerance more than is usual, with half the patience, and a leg has six retries in all. The layout adapts at each post, and hardly between.

Poles were also traced in every sixth period, and not every fourth. That was undone, since it cost the stores value. `referee value` then rose from 0.355 to 0.400 on `wide-band`,
and from 0.395 to 0.403 on `long-lv`. Release 0.3.0 has 0.389 and 0.429.

| tried | result |
| --- | --- |
| calling a lane hopeless at a multiplier of 25, not 200 | 11% more steps |
| a hasty gap of 4, not 3, with more damping | A mended witness passed a limit in the tests |
| posts that start from the last run's layout, with cold lanes | 11% more steps than a leap |
| a key for the poles every 12 periods, not 4 | 3% less tracing, for 0.6% of the poles' reach. We took 6 |

Lanes that differ only in their plants' ranges now share their loads. That took about 7% off the tracer's time under a solar error, in three noisy pairs.

## Dense lattices

Multiplications in factoring, in millions, from a prototype:

| buses | minimum degree | least fill | least fill for each node of a group | METIS |
| --- | --- | --- | --- | --- |
| 897 | 0.34 | 0.31 | 0.29 | 0.34 |
| 2,214 | 2.9 | 2.0 | 1.6 | 2.2 |
| 2,974 | 5.2 | 4.1 | 2.9 | 3.9 |

The tracer takes the third. As built, it saves 4% of the products at 897 buses, and a third at 2,214. The network keeps minimum degree unless that passes the limit, since stored proofs name buses by it.

[Eliminating in panels](alternatives/tracer-panels.patch) should have saved most of the memory traffic. No gain showed through the noise, with AVX-512 or AVX2, so it went.
A step at 2,214 buses has 64 million multiply-adds: 35 ms at the 1.8 a nanosecond of a busy core, against 50 to 75 measured. More needs a step that doesn't factor.
On paper, conjugate gradients on the admittance matrix's own factor win below about 50 iterations. We didn't build that.

## Searching by machine

`bench/cliffs.py` changes devices' sizes, bands and errors, and keeps what takes most work. It doesn't change topology or ratings. Eight rounds from 34 small areas, before the cap on retries, found:

- Devices that are tens or hundreds of times the load: up to 77,000 steps. Those that we opened keep retreating from collapse.
- Up to 3,200 proofs, in such areas with thin periods. We suspect the ladders in `thin.rs`, which the cap doesn't bound.
- Meshes whose low centre the proof refuses in most periods.

None of these is cured. Nor did we look at the 18 tries of 272 that had no summary.
