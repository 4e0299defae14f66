# watch-misses-delay

State: fixed. Rank 3.

- **Found by:** a model tester, on `11e6b3f`.
- **How it showed:** After `admin delay`, the Python client's `watch` gave no new view, so its user took the gate to be due 30 s too early.
- **Cause:** A delay raises no revision, and the client dropped every view whose revision it had seen.
- **Fix:** It also yields a view whose `delay_s` differs. The ledger is unchanged, so that a delay still wakes no area.
- **Cost:** The news comes when the wait runs out, up to 2 s late.
- **Test:** `test_a_watch_reports_a_delay_of_the_gate_though_the_revision_stays`, in `clients/python/test_client.py`, failed before the fix.
