# scheduler-restart-drops-outage

State: fixed. Rank 2.

- **Found by:** a model tester, on the first form of [the delivery log](../deliveries.md).
- **How it showed:** An outage and an unchanged file came while both schedulers were stopped. The line was used, with the alarm "may be an old copy". 0.4.0 does the same.
- **Cause:** One redated file made all within 10 s of it a copy.
- **Fix:** Not if the folder's [mark](../folder-evidence.md) is sound.
- **Cost:** None. A list that has been in force before is still doubted at a start, with an alarm, since [it may have been put back](markless-backup-undoes-outage.md).
- **Test:** `tests/bugs/deliveries/scheduler-restart-drops-outage.py`, and `a_whole_export_is_a_delivery_and_a_whole_restore_is_not` in `crates/scheduler/src/deliveries/desk/tests.rs`.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
