# surplus-no-schedule

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Must-run generation a little above the night's load got no schedule.
- **Cause:** [The fixed give](spur-outage-no-schedule.md), and two more. Each failed proof damped a period four times harder, without end, which ruined the bound. And the latest bound replaced a better one.
- **Fix:** The solve has its own unit of money, and the give shrinks in proportion to the price. The damping no longer grows between proofs, and a proof is kept when the iterate strays.
- **Cost:** None.
- **Test:** `crates/optimiser/tests/day/seeded.rs`, `every_day_gets_a_true_schedule_in_any_unit_of_money`. Its first form failed on 22 of 200 days without the fix.
