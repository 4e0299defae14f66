# stopgap-rests-far-from-balance

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of [surplus-day-skips-cycle](surplus-day-skips-cycle.md). 0.6.0 skips the cycle.
- **How it showed:** A grid of 2,000 buses had a surplus of under 60 MW, and a load of 30 MW on a spur too weak for it. In the published stopgap, 18 of 96 periods were 90 MW or more out of balance, and the first by 77,998 MW. Its plants were told to give 402 MW, where 67 were already too much. With a healthy island in place of the spur, a period had a surplus of 97 MW for a true 57, with the plants 39 MW above their least. The alarms state these figures, and call the schedule unproven.
- **Promise:** That fix's account: "A stopgap's surplus is true, but may be a few percent larger than it must."
- **Cause, by reading:** `is_plainly_flooded` goes by sums over the whole grid, so it never holds if a bus is short or another island's plants have room. `Bold::roughly` then stops at step 100, wherever the steps have got to. `come_to_rest` balances that state through the unserved power. Since it is then "balanced", no checked step follows, and nothing compares it with an earlier step.
- **Elsewhere:** Such days also take all 100 steps. The island's cycle was once skipped at a deadline of 20 s, on shared cores.
- **Fix:** A rough solve gives the best state that it has looked at, and no longer its last. From step 30 on, every tenth step brings a copy to rest, if losses pay. It stops once a look is within 2% of the best so far, which needs no sum over the grid. On 500 buses and 48 periods, the worst period went from 142,622 MW out of balance to 53, and the CPU time from 1.5 s to 0.95.
- **Cost:** A period that is still unsolved at step 30, and whose looks never agree, comes to rest eight times in place of once.
- **Test:** Two tests of `crates/optimiser/tests/day/rough.rs`, which need no deadline. `tests/bugs/schedules/stopgap-rests-far-from-balance.py`, also with `--island`, is listed as `timed`, since it reaches a stopgap only on a core where the hurried solve takes over 27 s.
