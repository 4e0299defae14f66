# form-again-claims-all

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `form` said that three replicas served, when an earlier slip had formed a cluster of one.
- **Cause:** It accepted any cluster that existed.
- **Fix:** It fails unless the voters are those listed, and names them.
- **Cost:** None.
- **Test:** `forming_again_with_other_replicas_is_refused` in `crates/simulation/tests/scenarios/members.rs`, seen to fail without the fix.
