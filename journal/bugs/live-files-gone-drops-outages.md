# live-files-gone-drops-outages

State: fixed. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** All the live files vanished at once. `outages.csv` was taken as removed on purpose, and a battery that was out was told to give 1.065 MW.
- **Cause:** Only the loss of a required file counted as a sign of an accident.
- **Fix:** A list is lifted only if no other input goes within 2 s of it, before or after. `ties.csv` is left out, since the area renames it itself.
- **Cost:** Two lists can't be lifted by removing both at once. Deliver their headers.
- **Test:** `a_list_that_goes_with_a_reading_stays_in_force` in `crates/inbox/tests/inbox.rs`, seen to fail without the fix.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
