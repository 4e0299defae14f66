# redated-folder-undoes-delivery

State: fixed. Rank 2.

- **Found by:** a model tester's checker, under random faults, in both runs of one seed.
- **How it showed:** A stopped scheduler's folder was restored with new dates. An old `transmission.m` in it then came into force, in place of a later delivery.
- **Cause:** Each file was judged alone. One that the registry never had looked just like a delivery made while the scheduler was down.
- **Fix:** A delivery leaves the other files' dates alone, and a copy doesn't. So a file that came while its scheduler was down counts only if another kept its date, and no unchanged one got a new date with it. Otherwise it stays out of force, with an alarm. A first fix looked only for a former version among the other files, and the same seed then showed the bug in one run of two.
- **Cost:** Files must be delivered again if a stopped scheduler was given a whole new folder, or its only file. So must those of a new folder in which one file returns to an earlier content.
- **Test:** `a_file_that_the_registry_never_had_is_doubted_in_an_old_folder_with_new_dates` and `an_unknown_file_is_a_delivery_only_if_the_stopped_folder_kept_its_other_dates`, in `crates/scheduler/src/deliveries/desk/tests.rs`.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
