# file-erases-last-good-state

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A file erased the last good state of an invalid point for good: 147%.
- **Cause:** That state was only a row, and doubted points weren't repeated.
- **Fix:** It is in the journal, and the gateway repeats doubted points too, which also refills a wiped area. See
  [gateway-points](../gateway-points.md).
- **Cost:** A journal entry and a new message.
- **Test:** `tests/bugs/gateway/file-erases-last-good-state.py`, which the tester saw fail on `7cef2689`. Also
  `the_day_has_the_last_confirmed_states_whatever_gateways_files_and_restarts_do` in `crates/area/src/runner/tests/point_overlay.rs`, which
  uses the new messages and so was not run on the old code.
