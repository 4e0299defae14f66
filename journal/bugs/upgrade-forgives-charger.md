# upgrade-forgives-charger

State: fixed. Rank 2.

- **Found by:** a model, by reading the code. The stored exchange of 0.1.0 in `crates/flexgate/tests/upgrade` has such a charger.
- **How it showed:** The record of 0.1.0 had a charger that is never read 0.2 MWh behind its plan. After the upgrade it counted as on plan for good, and had its whole leeway again.
- **Cause:** 0.1.0 took such a charger to be on plan in every cycle. The upgrade cancelled the stored periods, as that of 0.2.0 does, so that the saved summary would still fit.
- **Fix:** The stored periods count at once. 0.3.0 left them out for one cycle, so that a schedule on the summary of 0.1.0 would pass. That pass was false: the charger lacked the leeway.
- **Cost:** Such a schedule fails, if its gate closed while the area was down for the upgrade. 0.1.0 kept only 2 hours, so an earlier lag is stored nowhere. A reading ends both.
- **Test:** `it_counts_in_the_cycle_that_the_first_release_left_open_too` in `crates/area/src/runner/tests/remembered.rs`, and `no_schedule_passes_on_the_leeway_that_the_first_release_had_used_up` in `crates/flexgate/tests/upgrade`. The two tests that expected the false pass now first read the charger as on plan.
