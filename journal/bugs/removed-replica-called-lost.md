# removed-replica-called-lost

State: fixed. Rank 3.

- **Found by:** a model tester, on `eca8684c`.
- **How it showed:** The console raised "is not answering" for a removed replica until its config file was edited.
- **Cause:** Every silent address in that file was an alarm.
- **Fix:** A silent address is shown as not a member, with no alarm, if every member is known at another.
- **Cost:** While a member that the console knows only by another name is silent, the two can't be told apart, and both are alarms.
- **Test:** `a_silent_address_is_an_alarm_unless_it_can_be_no_members` in `crates/console/src/processes.rs`. Seen to fail without the fix.
