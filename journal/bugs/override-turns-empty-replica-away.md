# override-turns-empty-replica-away

State: an upgrade step. Rank 2.

- **Found by:** a fault tester (a model), who saw that a failing scenario had been deleted and a weaker one added, and ran the first on real processes.
- **How it showed:** 0.2.0 runs 1, 2 and 3. Replica 1 sleeps while 4 replaces 2. All are upgraded, and 3 has lost its disk. They wait, as in 0.3.0, but `force-join` at 4 ended that in only 1 run of 5. The log said to empty a trial's disk, and named 4 and 1. Emptying 4 would have lost acknowledged writes.
- **Cause:** An empty replica overlooks a sleeper's log only beside a better one that is unnamed too. The override named 4's. If 3 took a census before the order reached it, it saw two clusters, or entered the sleeper's by its stale config.
- **Fix:** It also overlooks the sleeper if the better log is an earlier release's cluster that has elected no one since an override, or if the sleeper has itself entered that cluster. The sleeper's message says where to override, and which disk to keep.
- **Why it still takes an override:** Let 1 sleep, and let 4 replace 2 only in a rehearsal on copies, for which 0.2.0 begins no era. The live 2 and 3 write on, 3 loses its disk, and 2 is slow to start. Then 1, 3 and the spare 4 hold the same bytes as above. A rule that started them would lose what only 2 holds, with one disk of three lost. So the deleted scenario asked too much. It is back with the override, beside this twin.
- **Rejected:** to overlook the sleeper beside any better log that names it. An empty replica could then enter a test cluster that runs on spares. Also rejected: to start if the configs list just the best log's members. Configs can be rolled out before a replacement that was only rehearsed, and the twin then has the same bytes there too.
- **Wrong guess:** that the order went to 1, which couldn't follow. Replica 1 is in no cluster of 4's, so it is never sent the order.
- **Test:** `an_upgrade_outlasts_a_lost_disk_beside_one_that_slept_through_a_replacement` and `a_sleeper_and_a_lost_disk_follow_no_rehearsal_of_a_replacement` in `crates/simulation/tests/scenarios/unnamed.rs`, and `an_empty_replica_turns_to_no_sleeper_when_the_best_log_takes_its_name` in `crates/registry/src/rule/census_tests.rs`.
- **Reopened:** The fix left the case that this account admits. See `tests/bugs/cluster/override-turns-empty-replica-away.py`, an expected failure. It needs 0.2.0's program, and is skipped without it. By the argument above, no rule that reads only these disks may pass it.
- **Evidence beside the disks, weighed on paper:** Replica 2 is silent in both runs, and may be for any time, so no timeout tells them apart. 0.2.0 wrote no landmark. A client's later write could show that 4's log is a rehearsal's, but the lack of one shows nothing. Only someone who knows that 2 is gone can say so, which is what `force-join` is.
- **Since 0.6.0:** Only disks of 0.2.0 or earlier can come to this, so the changelog's steps for those say what to do. The script is gone.
