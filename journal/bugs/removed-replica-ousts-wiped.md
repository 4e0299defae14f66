# removed-replica-ousts-wiped

State: fixed. Rank 3.

- **Found by:** a model tester, on `cf65e74`, and `soak.py --members`.
- **How it showed:** A removed replica ran on. A member that had lost its disk exited after every start, as if it had a twin.
- **Cause:** Only the removed one remembered that member's earlier start, and it called after the member had settled. An ousted process kept nothing of what it heard.
- **Fix:** A running replica takes no word of others' starts from a caller that has older members and isn't one now. An ousted process saves the starts that ousted it.
  A member that is itself starting can still fetch such word and pass it on, which was [wiped-replica-exits-once](wiped-replica-exits-once.md).
- **Cost:** None.
- **Test:** `a_removed_replica_that_runs_on_stops_no_member` in `crates/simulation/tests/scenarios/former_members.rs`, and `a_forgotten_start_ousts_only_once` in
  `crates/registry/src/peers/tests.rs`, each seen to fail without its part. The tester's script and both seeds of the soak hold.
