# restore-revives-replaced-list

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [restore-drops-outage-unseen](restore-drops-outage-unseen.md).
- **How it showed:** A line was out at the backup, came back, and went out again while one scheduler was stopped. After a restore that scheduler gave back the middle list: 45.6 MW on a dead line, with no alarm.
- **Cause:** The other scheduler didn't count the last list as lost, since the backup had the same bytes. So the registry kept the backup's date, which the middle list outranked.
- **Fix:** A file whose date alone was lost is given back too.
- **Cost:** One more version of the inputs after such a restore.
- **Test:** `tests/bugs/deliveries/restore-revives-replaced-list.py`, and the test in `crates/scheduler/src/deliveries/lost.rs`.
