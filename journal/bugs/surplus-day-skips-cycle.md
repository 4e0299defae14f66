# surplus-day-skips-cycle

State: fixed. Rank 1.

- **Found by:** a model tester. 0.6.0 does the same.
- **How it showed:** Three areas exported more than the load less one plant's `Pmin`, on a grid with many idle spurs. On one thread, even the rough stopgap missed the deadline, so the cycle was skipped: at 20 s on 2,000 buses, and at 120 s on 9,000. It still did so once [`light-load-stalls-solve`](light-load-stalls-solve.md) was fixed.
- **Cause:** In such a period losses pay, so the steps go on finding more of them, and never balance. Each period took all its 100 bold steps, where an ordinary one takes 9, and then up to 600 checked ones. On 500 buses that was 66 to 84 times an ordinary day's time, and about 200 times with ramps.
- **Fix:** A rough solve stops from 30 steps on, once its period is flooded and no bus is short. Such a day now takes 6 times an ordinary one's time, or 10 with ramps, and the tester's script gets its stopgap at both sizes. Any that is still concave when it stops is brought to rest: its damping doubles with each step until it balances. In the trials below that took ten steps at most, and mostly two. Checked steps remain only for a period that 30 such steps don't balance, and none of ten trial days had one.
- **What was tried:** On 500 buses and 12 periods, with a load of 10 MW. An ordinary day takes about 25 ms.

  | bold steps | first damping, over the price | ms | penalty, in millions | worst unserved MW |
  | --- | --- | --- | --- | --- |
  | 100, then checked ones | | 1,880 | 5.81 | 60.4 |
  | 40 | 0.3 | 196 | 5.81 | 60.4 |
  | 25 | 1 | 132 | 5.95 | 76.2 |
  | 25 | 10 | 160 | 5.99 | 75.7 |

  Stopping at 30 steps whatever the state left 74 MW unserved for a true 37, in a period that had just started again.
- **Cost:** A stopgap's surplus is true, but may be a few percent larger than it must, and is listed at more buses: up to six times as many on a generated grid.
- **Test:** `a_rough_schedule_of_a_surplus_or_a_shortage_is_true_and_takes_a_few_ordinary_ones`, which compares CPU time with an ordinary day's. The tester's script rests on a deadline, so it isn't kept.
