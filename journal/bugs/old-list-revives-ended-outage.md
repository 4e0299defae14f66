# old-list-revives-ended-outage

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of [copied-export-drops-outage](copied-export-drops-outage.md).
- **How it showed:** A scheduler found an old list, added its outages to the registry's, raised its alarm and was stopped. A sound line stayed out, with no alarm.
- **Cause:** The merged list was in the registry, but the doubt only in that scheduler.
- **Fix:** A merged list is dated exactly 2 µs after the one before. Every scheduler checks the list in force for that, in the registry's history, and raises the alarm. A field would be plainer, but would change the log's format and the API. A note in the file would outlast the operator's mending of it.
- **Cost:** One read of the history for each new list, and at each start. The alarm waits while that is out of reach. If a restore of the registry loses the list before the merged one too, only the merging scheduler has the alarm.
- **Test:** `tests/bugs/deliveries/old-list-revives-ended-outage.py`.
