# later-period-withdraws-first

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** One forecast took 15% of the sun, within the stated error, and spoilt a period 15 hours later. All outputs were withdrawn, and the line went to 129%.
- **Cause:** The try that allows for lost sun was used only if all 96 periods passed.
- **Fix:** Whichever try carries more periods is used. In the tester's case the new forecast leaves no room for a further 20% error, so with or without the later change the outputs stand as `unscheduled`, with an alarm.
- **Cost:** The first period's exchange may then rise by the sun that it lacks, even where a store could have made it up.
- **Test:** `a_later_period_does_not_withdraw_one_that_has_lost_a_little_sun` in `crates/area/src/runner/tests/margins.rs`, seen to fail with the fix taken out.
