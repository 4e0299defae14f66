# one-error-refused

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Stating only `forecast_error.load` was refused.
- **Cause:** Either error required the other.
- **Fix:** One holds alone. Enrolment still needs both.
- **Cost:** None.
- **Test:** `one_forecast_error_holds_alone_but_is_not_enough_to_enrol` in `crates/grid/tests/inputs/elements.rs`. Seen to fail without the
  fix.
