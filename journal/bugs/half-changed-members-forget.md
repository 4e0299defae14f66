# half-changed-members-forget

State: fixed. Rank 1.

- **Found by:** a model tester, on `33974ee`.
- **How it showed:** It showed on three replicas, and as `half-added-fifth-forgets` on five. A cut fell in a change of members, the majority went on saving, and one disk of three was wiped. It joined the replica
  that had been cut off, and cycle 1 got a second schedule.
- **Cause:** openraft changes one voter in a single step. A log that ended just before or after that step named two voters, and both had
  answered. The model assumed a majority of both sets, and had no rival leader.
- **Fix:** Voters change by way of an entry that names both sets, and whichever replica leads then writes the second. The model now has
  those two steps, and a rival's write. Waiting for learners too would have mended only the adding, and let a dead one keep a cluster down.
  The tester's script cuts at a count of voters, which now comes at another step, where no one can write. So it gives no verdict unless its
  cut is moved.
- **Cost:** One more entry for each change. Between the two, a majority of both sets is needed.
- **Test:** `a_cut_in_a_change_of_members_and_one_lost_disk_lose_nothing` in `crates/simulation/tests/scenarios/members.rs`, seen to fail
  with a single step, both in adding and in removing; `changing_in_a_single_step_can_fork` in `crates/registry/src/rule/members_model.rs`.
