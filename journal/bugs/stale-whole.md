# stale-whole

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Replicas that were still copying a backlog said that they lacked nothing. Two removals and one lost disk then cost most of the history.
- **Cause:** `Repair::missing` was the result of the last sweep that had ended, and named no log position.
- **Fix:** Each sweep follows a read barrier, and records the entries that it covers. `IsWhole` names a length of log, and `/health` needs a clean sweep under 3 s old, with nothing being fetched. A change of members applies only to the membership that it was judged by. One script then gave no verdict: a backlog came over one slow link at a time, in answers too large for their timeout. It is now split among the links, and answers shrink on a slow one.
- **Cost:** Two read barriers a second on each replica. `remove-replica` takes about a second longer. `/health` fails briefly while a replica fetches what a burst left out.
- **Test:** `a_replica_that_is_behind_on_payloads_says_so_and_is_not_counted_on` in `crates/simulation/tests/scenarios/damage.rs`, seen to fail without the fix.
