# two-names-close-open-breaker

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A branch with two names closed once its open breaker's point turned invalid: 147%.
- **Cause:** Breakers were grouped by their names' text.
- **Fix:** The area groups all last good states by branch. See [gateway-points](../gateway-points.md).
- **Cost:** A journal entry and a new message.
- **Test:** `tests/bugs/gateway/two-names-close-open-breaker.py`, which the tester saw fail on `7cef2689`. Also
  `the_day_has_the_last_confirmed_states_whatever_gateways_files_and_restarts_do` in `crates/area/src/runner/tests/point_overlay.rs`, which
  uses the new messages and so was not run on the old code.
