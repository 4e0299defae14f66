# restart-loses-accepted-readings

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An area that was cut off and then restarted lost six readings that had got 200, and was paid 2.13 for 3.73.
- **Cause:** Unsent rows were only in memory.
- **Fix:** Each copy saves every row before its 200, with whether the registry has it.
- **Cost:** A folder `state/meter`, and one more synced write for each reading. If that fails, a `PUT` of `meter.csv` says so and gets no
  200.
- **Test:** `a_long_cut_and_a_restart_lose_nothing` in `crates/agent/tests/payments.rs`. That was written after the fix, and not seen to
  fail. The tester's script fails on `7cef2689`, and holds now.
