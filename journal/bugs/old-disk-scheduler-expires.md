# old-disk-scheduler-expires

State: fixed. Rank 2.

- **Found by:** a model tester, on `f5d75711`.
- **How it showed:** A scheduler, and an area with no standby, were restored from just before their renewals. Each was refused another, and shut out at its certificate's end.
- **Cause:** Its own lost line counted as a copy's, since the fix of [stolen-key-renews-itself](stolen-key-renews-itself.md).
- **Fix:** The replicas note when each renewal last called. If no line has for a day, or for as long as the caller can still wait but at least 20 s, the lines end, and the timeline has an alarm.
- **Cost:** A thief whose copy is still valid gets a line if every true holder is down for that long. Nothing tells that from a restore.
- **Test:** `tests/bugs/cluster/old-disk-scheduler-expires.py`, which failed before.
