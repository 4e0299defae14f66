# missed-gate-hides-overload

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** The scheduler was down over a gate. The period began with the line at 140%, and no alarm.
- **Cause:** Only a period with orders was judged.
- **Fix:** The running period gets a course of its own whenever it has no orders. That is in no file or journal, so late orders simply
  replace it. It raises the alarm of a skipped cycle, and like one gives no outputs, since there is no setpoint to come near.
- **Cost:** A few power flows for each change of input in such a period.
- **Test:** `a_period_whose_gate_was_missed_has_an_alarm_while_the_plans_break_a_limit` in `crates/area/src/runner/tests/judged.rs` failed
  without the fix.
