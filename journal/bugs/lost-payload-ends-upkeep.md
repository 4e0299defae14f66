# lost-payload-ends-upkeep

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** One payload that was lost for good ended backups, additions and removals, and failed every `/health`.
- **Cause:** Lost payloads were counted with those that may yet be fetched.
- **Fix:** Only the latter block. Lost ones are in `payloads_lost`, raise an alarm in `status`, and are listed in `whole-pages`, so that `back-up` can name them and go on. A lost page no longer keeps a snapshot from being taken over.
- **The second fix:** That left `/health` passing while a payload was lost. It now fails until `payloads_given_up` in the config counts the loss.
- **Cost:** Giving a payload up takes a restart of each replica.
- **Test:** `a_payload_that_is_lost_for_good_ends_no_upkeep` in `crates/simulation/tests/scenarios/members.rs`, seen to fail without the fix; `a_payload_that_is_lost_for_good_ends_no_backups` in `crates/simulation/tests/scenarios/backups.rs`, seen to fail without the fix.
  For the second, `tests/bugs/saved/lost-payload-ends-upkeep.py`, seen to fail without it.
