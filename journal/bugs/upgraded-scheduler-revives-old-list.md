# upgraded-scheduler-revives-old-list

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** An empty list lay in a stopped scheduler's folder, and the other then acknowledged an outage. The upgrade put the empty list in force, with 46 MW on the line that was out.
- **Cause:** Equal bytes were taken to show that nothing had been delivered during the stop, but a list returns to its earlier bytes.
- **Fix:** That guess is deleted. A plain file replaces the registry's only if 0.5.0's receipt shows that it was waiting behind that very one. Any other stays in the folder, with an alarm.
- **Cost:** A file that came during the stop for the upgrade needs `flexgate deliver`.
- **Test:** `a_list_that_came_during_the_stop_for_an_upgrade_waits_with_an_alarm`, and `tests/bugs/deliveries/upgraded-scheduler-revives-old-list.py`.
