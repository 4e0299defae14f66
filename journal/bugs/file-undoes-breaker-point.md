# file-undoes-breaker-point

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An unrelated `switching.csv` closed an open breaker in the model for 9 s, with valid outputs at 147%.
- **Cause:** The gateway's rows were in the operator's file.
- **Fix:** Points are kept in the journal, and laid over both lists. See [gateway-points](../gateway-points.md).
- **Cost:** A journal entry and a new message.
- **Test:** `tests/bugs/gateway/file-undoes-breaker-point.py`, which the tester saw fail on `7cef2689`. Also
  `the_day_has_the_last_confirmed_states_whatever_gateways_files_and_restarts_do` in `crates/area/src/runner/tests/point_overlay.rs`, which
  uses the new messages and so was not run on the old code.
