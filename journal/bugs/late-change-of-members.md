# late-change-of-members

State: fixed. Rank 2.

- **Found by:** a model reviewer, reading the code for the cause of `late-order`.
- **How it showed:** A copy of `RemoveReplica` that a cut held up would remove a replica that had since been added again, and the other way round.
- **Cause:** The request named no state, so it was judged by the members that it found on arrival.
- **Fix:** It names the log index that its sender saw (`seen`), and is refused if the members were set later. An order that changes nothing sets
  them too. Between replicas, openraft's precondition does the same. A client that leaves `seen` out has only that second guard.
- **Cost:** A ping before each change, and one entry for a removal that changes nothing.
- **Test:** `a_late_copy_of_a_change_of_members_undoes_no_later_one` in `crates/simulation/tests/scenarios/late.rs` fails without the check.
