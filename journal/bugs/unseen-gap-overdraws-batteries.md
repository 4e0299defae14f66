# unseen-gap-overdraws-batteries

State: fixed. Rank 2.

- **Found by:** a model developer, by reading, while it mended [takeover-overdraws-batteries](takeover-overdraws-batteries.md).
- **How it showed:** Only in the test below. After a rollback or a takeover, the next period's outputs of last resort would have taken a battery below empty.
- **Cause:** They went by the recorded charge unless there was a sign of a gap. Outputs that changed unshipped just before a takeover leave none, nor does a rollback in place.
- **Fix:** No sign is looked for. Outputs stay only where [an argument](../last-resort.md) shows them safe whatever was followed, which holds for gaps within their own period. All earlier doubt counts in full.
- **Cost:** A later period that needs nearly all of a store's charge has no outputs, and an alarm, until a reading comes or the sure charge would last for the time left.
- **Test:** `a_later_period_counts_on_no_charge_that_a_gap_may_have_taken` and `a_running_periods_outputs_outlast_any_gap_and_overdraw_nothing` in `crates/area/src/runner/tests/unknown.rs`.
- **Reopened:** A model tester showed on `7cef2689` that a plain stop of three minutes paid that cost too. The line was at 150% beside a full battery.
- **Second fix:** [A seal in the machine's memory](../seal.md) shows that the files stood through a stop. That time is booked between their rows and a hold, and is no gap. After a boot nothing can show it, so the cost stays.
- **Its tests:** The script, and `a_stop_in_which_the_files_stood_is_booked_between_them_and_a_hold` in `crates/area/src/runner/tests/accounts.rs`, both seen to fail without it.
