# silent-rollback-keeps-account

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A machine was put back to a snapshot with its memory, and passed a schedule on 0.130 MWh that was gone.
- **Cause:** A leap ahead of the time added no gap unless outputs had changed since.
- **Fix:** Time that the boot clock has missed, past 10 s, is a gap from when the replicas last bore the time out. A process that was held
  up asks them at once, as does one whose clock is set. Every verification asks first, so no pass rests on an old answer.
  Rows that already stood are judged again at the next question, within a minute.
- **Cost:** A paused virtual machine looks the same, so its stores offer less until they are read. A live verification waits for one
  round trip to the replicas, or 2 s at most.
- **Test:** `time_that_the_machine_has_missed_is_a_gap` in `crates/area/src/runner/tests/accounts.rs` failed without the fix.
  The script's `--unnoticed` covers the question before a verification.
- **Earlier:** A model developer found the same for a snapshot of the disk alone, as what the fix of `snapshot-keeps-old-account` left. That
  had looked for signs in the registry. Since then, time after the journal's last heartbeat widens each store's interval at full power
  ([the station](../station.md)), after plain downtime too. Its test is
  `a_rollback_that_nothing_shows_leaves_the_truth_within_bounds_at_every_later_start` in `crates/area/src/runner/tests/unknown.rs`.
