# force-join-hangs-cluster

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `force-join` beside a working leader stopped all writes until that leader was restarted, with `/health` at 200.
- **Cause:** The override raised the term but kept the leader's number. On a higher ballot in its own name, openraft keeps sending and takes no write.
- **Fix:** An override names replica 0. Any reply with a higher ballot in the receiver's own name, to an append, a vote, a pre-vote or a snapshot,
  is read as the next ballot of replica 0 (`Link::disown`). That covers a disk from a forgotten life too.
- **Cost:** An election.
- **Test:** `a_leader_yields_to_a_higher_ballot_in_its_own_name` in `crates/simulation/tests/scenarios/starts.rs` fails without `disown`.
  `an_override_beside_a_working_leader_costs_an_election` plays the first steps. Either half of the fix passes it, and it was not run with neither.
