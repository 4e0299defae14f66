# restart-loses-reclosing

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After a gateway's restart, a reclosing never arrived if the branch's other point was invalid: 142%.
- **Cause:** The gateway joined a branch's breakers, and had forgotten one.
- **Fix:** The area joins them, from the states in its journal. See [gateway-points](../gateway-points.md).
- **Cost:** A journal entry and a new message.
- **Test:** `tests/bugs/gateway/restart-loses-reclosing.py`, which the tester saw fail on `7cef2689`. Also
  `the_day_has_the_last_confirmed_states_whatever_gateways_files_and_restarts_do` in `crates/area/src/runner/tests/point_overlay.rs`, which
  uses the new messages and so was not run on the old code.
