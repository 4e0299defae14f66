# retirement-drops-last-readings

State: open. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An area that was retired after its last period was never paid for it.
- **Cause:** Unfinished means were filed only for frozen areas.
- **Fix:** Each cycle's end files them for every area. A retired area still can't call, so one that is retired before a passed period ends
  can't send the rest of its readings. The manual says to hold it first.
- **Cost:** Log version 7.
- **Test:** `a_retired_areas_last_readings_count` in `crates/ledger/tests/rules/accounts.rs`. That was written after the fix, and not seen
  to fail. The tester's script fails on `7cef2689`, and holds now.
- **Reopened:** An area that is retired in mid-period can't send that period's remaining readings. No test shows that case yet.
