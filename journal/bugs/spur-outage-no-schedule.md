# spur-outage-no-schedule

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A planned outage of an area's only line, ten hours ahead, skipped every cycle for all.
- **Cause:** Each site's balance gave a fixed 0.001 MW for each unit of money, so a step moved a price by only 1,000 for each MW out of balance. Prices that began at the penalties never reached their true values.
- **Fix:** The solve has its own unit of money, and the give shrinks in proportion to the price. A constant ten or a hundred times smaller did no better, so it stayed.
- **Cost:** None. PGLib has 144 of 144 cases within 0.1%, where it had 143.
- **Test:** `crates/optimiser/tests/day/seeded.rs`, `every_day_gets_a_true_schedule_in_any_unit_of_money`. Its first form failed on 22 of 200 days without the fix.
