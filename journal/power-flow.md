# The power flow

## The problem

An area solves thousands of flows a cycle on one topology: every witness, every dispatch, and 96
periods of verification. power-grid-model does about 1,100 a second at 3,000 buses, which would make
the flows alone cost more than the whole cycle's budget. The checker and the tracer also need the
factored admittance matrix itself.

## The choice

Fixed-point iteration on the currents, with one complex factorisation for each topology, and eight
cases in the lanes of each vector. Newton's method needs fewer rounds, but a new factorisation in each,
and one that differs from lane to lane. We didn't build a sparse Newton solver: power-grid-model has
both methods, and its Newton is 1.1 to 1.9 times slower than its current iteration on our samples.

- **The buses are numbered in elimination order**, so the factor needs no permutation, and the tracer
  gets parents before children for nothing. Trees are peeled first and numbered breadth first. Only
  the core that is left gets minimum degree: 110 of 1,206 buses on the meshed sample. That is 30
  lines, so the `amd` crate wasn't needed.
- **The interface is a neighbour that is never eliminated.** One sweep then gives the supplied current
  too, and the no-load voltages, which carry every 150 degree shift, are the cold start.
- **Lanes are `fearless_simd` vectors**, not arrays left to the auto-vectoriser, which gives no sign
  when it fails. Their memory form has no type parameter, so it can outlive a dispatch.

## Measurements

`python3 bench/power_flow.py AREA...`, flows a second on one core of a busy 32-core AMD EPYC Zen 5 VM.
Each flow starts cold and runs to 1e-8 pu, and ours include packing the cases into lanes. Runs on this
machine vary by up to a factor of two.

| buses | eight at a time | one at a time (1e-10) | power-grid-model 1.12, current iteration | its Newton | ratio |
| --- | --- | --- | --- | --- | --- |
| 29 | 2,900,000 | 510,000 | 30,000 | 27,000 | 97 |
| 598 | 205,000 | 37,000 | 4,500 | 2,800 | 45 |
| 1,206, meshed | 51,000 | 8,000 | 1,300 | 950 | 39 |
| 2,973 | 32,000 | 5,400 | 1,070 | 570 | 30 |

The voltages agree with the peer's to 1e-10 pu. At 2,973 buses on an idle machine, AVX-512 gave 30,000,
AVX2 21,000 to 30,000, and SSE2 11,000 to 17,000.

## What gained less than expected

At 3,000 buses the three arrays of lanes fill 1.1 MB, more than the L2 cache, so we expected that
fusing a round's four passes into two would give 1.5 to 2 times the speed. On an idle machine, three
alternating runs gave 29,600 to 30,000 fused and 21,800 to 28,800 unfused at 2,973 buses, and no
difference beyond noise at 598 and 1,206. We kept the fused form. The unfused one is in the commit "Check
limits in lanes, and add a power flow benchmark".

The first limit check took one case at a time and inverted each branch's impedance again. The check in
lanes, with admittances prepared once, does 184,000 cases a second at 2,973 buses.

## Limits

The iteration contracts by about the relative voltage drop. Close to voltage collapse it can give up
where Newton's method would still find a solution. Giving up counts as no solution, which is the safe side.
