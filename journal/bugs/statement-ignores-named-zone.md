# statement-ignores-named-zone

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** `--from '2027-01-08T23:00[Europe/Berlin]'` was read as UTC.
- **Cause:** The bracket was dropped.
- **Fix:** The named zone is used, and an unknown one is refused.
- **Cost:** None.
- **Test:** `a_time_is_in_the_zone_that_it_names` in `crates/statement/src/times.rs`. That was written after the fix, and not seen to fail.
  The tester's script fails on `7cef2689`, and holds now.
