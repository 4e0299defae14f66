# restart-out-of-touch-withdraws-outputs

State: fixed. Rank 2.

- **Found by:** a model tester. 0.3.0 does it too.
- **How it showed:** An area restarted while no replica answered. It withdrew outputs that were still right, with an alarm, and its line went from 98% to 130%.
- **Cause:** It verifies the outputs again only once it has heard from the registry.
- **Fix:** The journal keeps what the registry last said, and the clock. A start that hears nothing for 1 s goes on from those, as a process that is cut off does.
  All of its downtime is a gap, since it can't ask which periods had results. Within one boot the time follows the boot clock. After a reboot it follows the machine's, with the last correction.
- **Cost:** One unsynced entry a minute. A start still withdraws the outputs until the registry answers if its journal is a copy, is damaged or was an earlier release's, or if its time is before the journal's last.
- **Test:** `they_stay_through_a_start_that_reaches_no_replica_and_are_kept_true` in `crates/area/src/runner/tests/restarts.rs`, seen to fail without the fix.
