# ended-period-rewritten

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A forecast revised a period that had ended. Its discharge was forgotten, and a later one passed for 0.309 MWh of 0.117.
- **Cause:** A period that had ended was aimed again, and its whole record replaced.
- **Fix:** Only what is left of a period can be booked, and one that has ended has no outputs.
- **Cost:** An area that hears of no later schedule empties its output files when the period ends.
- **Test:** `a_period_that_has_ended_is_not_aimed_again` in `crates/area/src/runner/tests/live.rs`, seen to fail with the fix taken out.
