# skip-has-no-limit

State: open. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A mistyped `--advance` opened a cycle thousands of years ahead, and the area crashed at each start.
- **Cause:** Only the date's range was checked.
- **Fix:** A skip must end within 24 hours of the clock or the cycle's start, or within ten years in a trial. The refusal names the next
  start.
- **Cost:** Log version 7.
- **Test:** `a_skip_may_not_end_far_ahead_of_the_clock` in `crates/ledger/tests/rules/accounts.rs`. That was written after the fix, and not
  seen to fail. The tester's script fails on `7cef2689`, and holds now.
- **Reopened:** `form --start` took a time however far ahead. A limit of 90 days was tried and undone: it refused exchanges that are formed for a generated fleet's June, which 0.4.0 allows. Ten years is the limit now, so a mistyped year still stands. `tests/bugs/cluster/form-has-no-limit.py` is its expected failure. Letting `form` be repeated until the first gate may mend it.
