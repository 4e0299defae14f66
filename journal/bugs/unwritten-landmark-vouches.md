# unwritten-landmark-vouches

State: fixed. Rank 2.

- **Found by:** a model tester, by reading `60f8fee`.
- **How it showed:** In the simulation, a cluster grew to five though one replica could not write its landmark. A landmark that failed or was deleted stayed so until the next start.
- **Cause:** A failed write was noted as done.
- **Fix:** A replica reads the file, or writes it, before it vouches for a change of members. It tries a failed write again each second, and looks at the file every 30 s.
- **Cost:** A change of voters is refused while the replicas that it needs can't write in their `identity` folders.
- **Test:** `a_replica_that_cant_write_its_landmark_vouches_for_no_change_of_members` and `a_landmark_that_failed_or_was_deleted_is_written_again` in `crates/simulation/tests/scenarios/former_members.rs`, seen to fail without the fix.
