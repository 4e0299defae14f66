# copied-export-drops-outage

State: fixed. Rank 1.

- **Found by:** a model tester.
- **How it showed:** `cp export/* input/` brought an outage that had been listed once before. It was not applied, with an alarm, and the schedule put 46 MW on the dead line. 0.4.0 applies it.
- **Cause:** The fix of `restored-folder-undoes-delivery` took any folder whose required files were all written in place for a restore.
- **Fix:** A scheduler [marks its folder](../folder-evidence.md). A restore spoils the mark, and an export doesn't.
  A model tester showed that this left a list from before the first mark. A restore that leaves out the mark makes the very same calls as such an export, so nothing can tell them apart. The scheduler now [counts the outages of both lists](../folder-evidence.md#where-the-mark-cant-tell), with an alarm that asks for the right one.
- **Cost:** One more file in the folder. After such a restore, an outage that has ended counts again until that delivery. Any other file in such doubt still gives way to the registry's, with the alarm. So does a list whose folder has lost its mark, or whose scheduler missed the registry's last one.
- **Test:** `tests/bugs/deliveries/copied-export-drops-outage.py` and `copied-export-drops-first-outage.py`, and `a_whole_export_is_a_delivery_and_a_whole_restore_is_not` in `crates/scheduler/src/deliveries/desk/tests.rs`.
- **Since 0.6.0:** Inputs are [numbered documents](../documents.md), so that fix and its Rust tests are gone. `crates/documents/tests` and `crates/scheduler/tests/process/deliveries.rs` test what replaced them.
