# lost-files-cost-standby-readings

State: open. Rank 2.

- **Found by:** a model tester's script, after the fix of [lost-disk-disables-standby](lost-disk-disables-standby.md).
- **How it showed:** The active machine's files vanished while its folders stayed, and it died 7 s later. The standby took over with no outputs or summary. It said `meter.csv has no reading`, and raised an alarm for a line's limit. In one run of two, the script also failed when the folders went too.
- **Cause:** Probably that the removal of the readings is shipped as any other is. That is not confirmed.
- **Fix:** None was tried.
- **Cost:** The area holds. Deliver its inputs again.
- **Test:** None.
