# hub-behind-elects-nobody

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** The only replica in touch with a majority lacked three entries. No one was elected while the cuts lasted.
- **Cause:** Only a leader sends entries, and the others vote for no worse log.
- **Fix:** Such a replica copies the best log of that majority (`stranded.rs`). Raft takes it as a late message from the leader that wrote its end,
  or from replica 0 if the term has risen since. A first version wanted 2 s without any leader. Random lasting cuts showed that a leader
  with no majority is heard now and then, which began that wait again.
- **Cost:** A write after 3.3 s under those cuts. Elections are unchanged.
- **Test:** `the_only_replica_in_touch_with_a_majority_catches_up_and_leads` in `crates/simulation/tests/scenarios/lasting.rs` fails without the fix, without
  its snapshot, and without replica 0. `writes_go_on_under_any_faults_that_leave_one_replica_a_majority` plays random cuts.
