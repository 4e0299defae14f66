# stale-upload-list-erases

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A list of uploads that showed an earlier list's block made the replicas erase acknowledged summaries.
- **Cause:** Any digest in the list was erased unless that cycle had accepted it.
- **Fix:** Each line carries a hash of its digest and its list's name, and counts only there.
- **Cost:** Unused uploads that an earlier release listed, of two cycles at most, stay.
- **Test:** `a_list_of_uploads_that_shows_an_earlier_one_erases_nothing` in `crates/simulation/tests/scenarios/damage.rs`, seen to fail without the fix.
