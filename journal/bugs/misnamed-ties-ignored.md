# misnamed-ties-ignored

State: fixed. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** A switch that came as `Ties.csv` was ignored in silence, and the outputs loaded a line to 147%.
- **Cause:** A file that may be missing was never looked for under a like name.
- **Fix:** Every missing input is.
- **Cost:** A stray `ties.txt` or `Ties.csv` in the folder stops the area's summaries until it is removed.
- **Test:** `a_file_that_may_be_missing_may_not_be_misnamed` in `crates/inbox/tests/inbox.rs`, seen to fail without the fix.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
