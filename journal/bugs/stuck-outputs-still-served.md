# stuck-outputs-still-served

State: fixed. Rank 2.

- **Found by:** a model tester, by reading. A model developer showed it against a real registry.
- **How it showed:** A scheduler that could neither replace nor remove its outputs answered `GET /outputs/generators.csv` with an earlier cycle's, and 200. Its `/health` did fail.
- **Cause:** A failed removal was ignored.
- **Fix:** It raises an alarm, and `GET` answers 503 while that stands.
- **Cost:** None. A program that reads the folder itself must still check each row's `cycle`.
- **Test:** `old_outputs_that_cannot_be_removed_are_not_served` in `crates/scheduler/tests/process`, which fails without the fix.
