# folder-gone-drops-outages

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With the scheduler's folder out of reach or empty, a generator that was out was scheduled.
- **Cause:** `NotFound` counted as a removal, and the search kept only the files that were needed to parse.
- **Fix:** A missing list stays in force, and is reported. It counts as removed only if the process saw it go, the folder is the same one, the required files stayed, and 2 s have passed. I considered never believing a removal, but that would break senders that lift outages so.
- **Cost:** A removal takes 2 s. One made while the process is down is refused.
- **Test:** `crates/inbox/tests/inbox.rs`, `no_accident_and_no_restart_after_it_changes_what_is_in_force`. It failed with the fix taken out.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
