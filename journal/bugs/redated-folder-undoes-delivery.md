# redated-folder-undoes-delivery

State: open. Rank 2.

- **Found by:** a model tester's checker, under random faults, in both runs of one seed.
- **How it showed:** A stopped scheduler's folder was restored with new dates. An old `transmission.m` in it then came into force, in place of a later delivery.
- **Cause:** Each file was judged alone. One that the registry never had looked just like a delivery made while the scheduler was down.
- **Fix:** In part. Files that are found together with a former version of another stay out of force, with an alarm. A restored folder in which no file is a known former version still can't be told from a delivery. With this fix, the same seed showed the bug in one run of two.
- **Cost:** A new folder in which one file returns to an earlier content must be delivered again, file by file.
- **Test:** `a_file_that_the_registry_never_had_is_doubted_in_an_old_folder_with_new_dates`, in `crates/scheduler/src/deliveries/desk/tests.rs`.
