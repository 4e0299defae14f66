# correction-accepted-and-dropped

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A corrected mean got 200 a period later, and changed nothing.
- **Cause:** Only the newest reading of the running sum could be corrected.
- **Fix:** A row replaces the one with its date, and its period's mean is made again.
- **Cost:** Log version 7.
- **Test:** `statements_show_the_integral_of_the_accepted_rows` in `crates/agent/tests/payments.rs`. That was written after the fix, and not
  seen to fail. The tester's script fails on `7cef2689`, and holds now.
