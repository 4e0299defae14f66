# alarm-ignores-filled-gap

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** The alarm counted three misses in a row, though a late mean showed a kept period among them.
- **Cause:** A filled period was not judged.
- **Fix:** The last 8 periods each keep a verdict, and the run is derived from those. An older one is not judged again.
- **Cost:** Log version 7.
- **Test:** `a_filled_gap_ends_a_run_of_misses` in `crates/ledger/tests/rules/accounts.rs`. That was written after the fix, and not seen to
  fail. The tester's script fails on `7cef2689`, and holds now.
