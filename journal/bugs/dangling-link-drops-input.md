# dangling-link-drops-input

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** When the share behind a linked `outages.csv` went, the area used a battery that was out.
- **Cause:** The link was followed, and `NotFound` taken for no file.
- **Fix:** A name that is there and can't be read is refused, and tried again at each poll.
- **Cost:** None.
- **Test:** `crates/inbox/tests/inbox.rs`, `no_accident_and_no_restart_after_it_changes_what_is_in_force`. It failed with the fix taken out.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
