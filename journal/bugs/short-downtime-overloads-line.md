# short-downtime-overloads-line

State: fixed. Rank 1.

- **Found by:** a model tester, on [the redesign](../station.md), which brought it in. No release has it.
- **How it showed:** An area was down for a minute, and then withdrew right outputs. The battery idled, and the line went from 98% to 130%.
- **Cause:** The stop widened the battery's interval, and at its low end no outputs were safe until the period's end.
- **Fix:** Outputs that stand then stay, as `unscheduled` and with an alarm, if they are [known to be safe still](../last-resort.md) and the plans are not.
- **Cost:** No new outputs are ever made on a charge that is in doubt.
- **Test:** `outputs_that_prevent_an_overload_outlast_a_stop_that_puts_their_charge_in_doubt` in `crates/area/src/runner/tests/unknown.rs`.
