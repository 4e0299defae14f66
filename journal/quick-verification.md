# Verifying only what has changed

## The problem

Every schedule had all 96 periods blended and run through power flows, and then all of them searched for the cheapest outputs and proved again.
That search comes after the result, so no benchmark timed it. In a run of 3,800 areas it kept every machine busy for twice as long as the storm had.
`bench/cycles.py --every` now leaves time for it.

## What each change gained

Milliseconds an area, by `perf`, in drills of 24 generated areas on four cores of a busy machine.

| change | before | after |
| --- | --- | --- |
| A later period keeps its blend while its input, its page and its setpoint stay (`again.rs`). Three in four do | 29, in [an earlier profile](next-cycle.md#roofline) | 5.4 |
| A later period keeps its cheapest outputs while every device stays on its step of price (`kept.rs`) | 229, as after a storm | 69 to 88 |
| The stores' corridors are found in the order in which their figures lie | 4.4 | 2.3 |
| The market's Newton steps use vectorised symmetric factors | the measurements were lost | |
| The slowest areas begin to verify first | the measurements were lost | |
| A draft's pass stands for the same schedule | a second verification, about 15 | a comparison, not timed |

A setpoint counts as the same within 0.4 kVA, since a solver's tolerance moves it. The stores are still followed through the whole day, and the first period is always worked out afresh.

At first an area threw a draft's verdict away, and kept only its blends. But two thirds of a verification is the search for the first period's cheapest outputs, so a draft nearly doubled the work.
The pass is now kept. It counts only for the same setpoints, proof and input, and only before the period has begun, since a verdict after that depends on the time.

## Not done

To report before the first period is made cheap would bring each result 7 ms forward, which is 0.08 s for 380 areas on 32 cores. It saves no work, and adds a proof.

A searched period still costs 2.4 ms. Of that, two fifths is its proof, which has one dispatch in sixteen lanes, and repeats a power flow.
