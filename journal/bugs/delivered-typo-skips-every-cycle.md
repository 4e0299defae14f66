# delivered-typo-skips-every-cycle

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An administrator's `DeliverInputs` named a branch that isn't there, and every cycle was skipped.
- **Cause:** The registry reads no file, and a schedule needs the newest version.
- **Fix:** Schedulers judge an administrator's files as they do a `PUT`, and deliver the last good one again, with an alarm. A file with an unknown name raises one too.
- **Cost:** `by` now begins with `admin:` for an administrator.
- **Test:** `tests/bugs/deliveries/delivered-typo-skips-every-cycle.py`.
