# whole-export-over-restart-drops-outage

State: fixed. Rank 2.

- **Found by:** a model tester, as a case that the fix of [scheduler-restart-drops-outage](scheduler-restart-drops-outage.md) left.
- **How it showed:** A list that had been in force before came again while both schedulers were stopped. It was not applied, with an alarm: 46 MW on the dead line.
- **Cause:** A start applied no former content.
- **Fix:** One that trusted the mark was undone, since it [lost an outage with no alarm](markless-backup-undoes-outage.md). A restore that leaves out the mark makes the very same calls as such an export, so nothing can tell them apart. The scheduler now [counts the outages of both lists](../folder-evidence.md#where-the-mark-cant-tell), with an alarm that asks for the right one.
- **Cost:** After such a restore, an outage that has ended counts again until that delivery. Any other file in such doubt still gives way to the registry's, with the alarm. So does a list whose folder has lost its mark, or whose scheduler missed the registry's last one.
- **Test:** `tests/bugs/deliveries/whole-export-over-restart-drops-outage.py`, whose control showed the bug too, and `a_list_that_may_be_an_old_copy_ends_no_outage_and_loses_none` in `crates/scheduler/src/deliveries/desk/tests.rs`.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
