# long-outage-drops-paid-readings

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After a cut of 12 hours, the one paid period had lost its readings.
- **Cause:** The area kept only its newest 4,000 rows, sent or not.
- **Fix:** No unsent row is dropped. They go in batches, the oldest first.
- **Cost:** Batches are spaced out, up to 3 minutes, to spare the area's allowance of writes. A week of readings at 10 s takes about half an
  hour.
- **Test:** `a_long_cut_and_a_restart_lose_nothing` in `crates/agent/tests/payments.rs`. That was written after the fix, and not seen to
  fail. The tester's script fails on `7cef2689`, and holds now.
