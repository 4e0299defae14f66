# late-commit-publishes

State: closed as [a limit](../limits.md), since no fix is possible. Rank 3.

- **Found by:** a model tester.
- **How it showed:** Every replica was killed while a schedule's entry was being synced. They returned after its deadline, and served it, dated before the deadline.
- **Cause:** The ledger goes by the time at which the leader logged the entry.
- **Fix:** None exists, for any protocol that never takes a served schedule back. Take a run in which a replica first serves it, in time, and all then lose power.
  In a second run the power fails a moment sooner, after the last write to any disk and before that answer leaves. Both runs leave the same disks, so the replicas do the same after both.
  After the first they must keep the schedule, since an area may be following it. So they keep it after the second, where no one had seen it.

  | tried on paper | why it fails |
  | --- | --- |
  | A second entry that confirms it in time, or a synced commit mark | That is then the last write, and the same two runs follow it |
  | Asking the areas whether any has it | One that is cut off may have it, so a single silent area would stop the exchange, or get the same answer as now |
  | Refusing schedules some seconds before the deadline | A power cut can last longer than any margin |

  The lateness does no harm: an area verifies a schedule when it comes, for the time that is left, and otherwise holds.
  The manual now says that the deadline is for the log.
- **Cost:** None.
- **Test:** A script showed it in 3 runs of 3. It had to cut the power within 700 ms of a write, and passed if it missed, so it decided nothing and is deleted.
  `a_late_pass_counts_from_when_it_came` and
  `a_late_verification_counts_only_the_minutes_that_are_left` in `crates/area/src/runner/tests/live.rs` cover the area.
