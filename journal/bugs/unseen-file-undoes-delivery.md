# unseen-file-undoes-delivery

State: fixed. Rank 2.

- **Found by:** a model tester's checker, under random faults on a very busy machine, in one run of three.
- **How it showed:** A backup was copied into a running scheduler's folder, with its dates. An old `profiles.csv` then came into force, in place of a later delivery.
- **Cause:** The registry had never had that file. By the record's times, it came and was replaced while the scheduler was restarting, so no receipt knew it. The logs were not kept.
- **Fix:** A receipt keeps the spans before each delivery that came unseen. A file that is dated within one counts as a former version.
- **Cost:** A file that was prepared in such a span, and is renamed in later, stays out of force with an alarm until it is touched.
- **Test:** `a_file_that_was_replaced_unseen_does_not_come_back_with_a_backup`, in `crates/scheduler/src/deliveries/receipt/tests.rs`.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
