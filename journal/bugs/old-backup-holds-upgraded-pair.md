# old-backup-holds-upgraded-pair

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A backup from before a pair's upgrade from 0.5.0 was restored. Both copies said that they lacked a list, though both had the newest.
- **Cause:** The old note's files and the newer list were both revision 0.
- **Fix:** A copy records in `kept` that it has met a note of numbered documents. After that, a note with none is known to be older. To let any citation give way that both copies contradict would also have passed two folders that were restored before the upgrade.
- **Cost:** None.
- **Test:** `a_note_from_before_the_upgrade_binds_no_copy_that_has_met_a_later_one`, and `tests/bugs/deliveries/old-backup-holds-upgraded-pair.py`.
