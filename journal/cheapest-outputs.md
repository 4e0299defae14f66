# The cheapest outputs

## The problem

Outputs were blends of a summary's witnesses. A model tester asked an area for exactly its plan, and it curtailed 24% of its sun and raised its CHP by 57%.
Generated areas of 2,000 buses moved 12 to 17 MWh a day against a request of nothing. Operators are also to set prices, so the fix had to be a least-cost dispatch.
[The internals](../docs/internals/outputs.md) describe what was built.

## What it gains and costs

`examples/cheapest.rs` of the summariser, on one core of a busy machine, in the optimised development profile. Each figure is from one run.
Areas state errors of 5% and 10%. *Plan* is the series nearest to the plan. *Traded* follows a price that swings by 55, where the area's own is 50.

| area | series | against the request, MWh: blends | cheapest | curtailed, MWh: blends | cheapest | blends, ms | first period | whole day | periods that keep their blend |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| generated, 2,000 buses, three seeds | plan | 12.6 to 16.7 | 0.00 | 0.65 to 0.80 | 0.00 | 42 to 53 | 9 to 12 | 187 to 281 | 0 |
| | traded | 11.6 to 19.4 | 0.00 to 0.04 | 23 to 32 | 8 to 11 | 37 to 44 | 25 to 30 | 694 to 1,365 | 3 |
| SimBench rural, 598 | plan | 11.96 | 5.54 | 9.01 | 5.48 | 17 | 3 | 146 | 0 |
| | traded | 26.22 | 12.09 | 55.82 | 41.63 | 16 | 7 | 380 | 1 |
| SimBench urban, 2,973 | plan | 8.79 | 0.00 | 0.31 | 0.00 | 48 | 13 | 231 | 0 |
| | traded | 23.02 | 0.01 | 17.48 | 0.98 | 52 | 17 | 654 | 0 |
| SimBench meshed, 1,206 | plan | 40.65 | 0.03 | 1.41 | 0.00 | 20 | 24 | 196 | 0 |
| | traded | 33.97 | 4.65 | 73.65 | 56.71 | 23 | 34 | 498 | 0 |

The rural plan breaks limits around noon, so some devices must move against each other. With no stated error, a day of 2,000 buses takes 29 to 46 ms on plan, and 144 to 182 traded.
A period's proof takes about 2 ms, and a refusal 12 to 20. The proof fills one of sixteen lanes, so a prover with a period in each lane is the next gain.
No cost has yet been compared with an independent AC optimum.

## What was tried

- **The whole day before the result** was the first design. The first timings had no stated errors, and so no proofs, and made it look affordable. With them it took 5 to 30 times as long as the blends.
  Now only the first period is made cheap before the result, and the stores are steered back to the blends, which shows that the day can still be carried.
- **Keeping the stores near the blends' own corridor** was the first rule for saving energy. It failed a test: the blends charged a battery from a CHP plant for hours, so their corridor said that
  it could be emptied now, and it then had to be charged back. The likely corridor counts only moves that serve a request. On the sample areas it cut moves against the request in the traded series from 9.3 to 5.4 MWh (meshed)
  and 11.7 to 9.3 (rural), with no errors stated. It raised them from 2.8 to 3.3 on the smallest.
- **Aiming further inside the limits in every late round** kept moving the answer, so that the exchange never settled. Rounds that an earlier period's stores had caused counted against a period too.
  With both mended, the periods that kept their blend fell from 4 to 0 on the worst generated area with no errors.
- **Seeking the room by bisection** where the estimate left no outputs won no period back, and took up to 3.9 s for a day. It was dropped.

## What was not built

- **Moving from the cheapest point towards the blend until it is safe** needs no rows, but leaves a share of every needless move in each congested period.
- **One program for the whole day** has 48,000 variables for 500 stores. It would be needed if stores are to wait for dearer periods.
- **Reactive power's effect on the losses** is left out of the exchange's row. With it, cheap Q would be traded between devices for a few watts.
