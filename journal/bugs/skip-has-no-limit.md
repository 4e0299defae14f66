# skip-has-no-limit

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A mistyped `--advance` opened a cycle thousands of years ahead, and the area crashed at each start.
- **Cause:** Only the date's range was checked.
- **Fix:** A skip must end within 24 hours of the clock or the cycle's start, or within ten years in a trial. The refusal names the next
  start.
- **Cost:** Log version 7.
- **Test:** `a_skip_may_not_end_far_ahead_of_the_clock` in `crates/ledger/tests/rules/accounts.rs`. That was written after the fix, and not
  seen to fail. The tester's script fails on `7cef2689`, and holds now.
- **The same in form:** A mistyped year in `form --start` stood. A limit of 90 days was tried and undone, since it refused exchanges that are formed for a generated fleet's June. Now `form` can be [repeated until the first gate](../going-back.md), which uses up a cycle number. `tests/bugs/cluster/form-has-no-limit.py` failed before that.
