# late-pass-counts-whole-period

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An area that was cut off passed at minute 8, and counted 15 minutes of charging. The next period passed for 0.307 MWh of 0.173.
- **Cause:** A period's first outputs were booked whole, however late they came.
- **Fix:** Outputs count from when they are written, as for `mid-period-change-smeared`.
- **Cost:** None.
- **Test:** `a_late_pass_counts_from_when_it_came` in `crates/area/src/runner/tests/live.rs`, seen to fail with the fix taken out.
