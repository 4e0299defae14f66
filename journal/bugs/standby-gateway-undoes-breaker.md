# standby-gateway-undoes-breaker

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A gateway whose source had gone silent closed a breaker that the other had seen open: 125%.
- **Cause:** States had no time, so the later writer won.
- **Fix:** Each has the time at which its source last sent it, and the later wins. See [gateway-points](../gateway-points.md).
- **Cost:** A journal entry and a new message.
- **Test:** `tests/bugs/gateway/standby-gateway-undoes-breaker.py`, which the tester saw fail on `7cef2689`. Also
  `the_day_has_the_last_confirmed_states_whatever_gateways_files_and_restarts_do` in `crates/area/src/runner/tests/point_overlay.rs`, which
  uses the new messages and so was not run on the old code.
