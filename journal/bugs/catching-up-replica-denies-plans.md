# catching-up-replica-denies-plans

State: fixed. Rank 3.

- **Found by:** a model tester, before any release had it.
- **How it showed:** After a wipe, a replica answered `SendPlan` and `AwaitDraft` with "is not enrolled, or has been revoked".
- **Cause:** Both looked only at the replica's own copy of the ledger, which didn't have the area yet.
- **Fix:** A refusal by that copy is checked by a linearizable read, as for writes.
- **Cost:** None.
- **Test:** `a_replica_that_has_yet_to_catch_up_denies_no_area`.
