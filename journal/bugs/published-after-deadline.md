# published-after-deadline

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With the replicas and the scheduler paused, a schedule was published 10 s after its deadline.
- **Cause:** Only the scheduler knew the deadline.
- **Fix:** `Publish` carries it, and the ledger refuses one that is stamped later. An entry that a leader has appended in time may commit at
  any later time: withdrawing it would need a second entry, with the same race. Such a schedule and a skip exclude each other, so no area is
  told both. The leader stamps it again if it is late by the time that it is appended.
- **Cost:** Log version 5.
- **Test:** `crates/ledger/tests/rules/transcripts/orders_after_the_gate.txt`. The file failed when its commands were given the rules of log
  version 4; it stops at its first wrong line, so later lines were not seen to fail one by one. `a_schedule_that_reaches_the_leader_after_its_deadline_is_refused`
  in `crates/simulation/tests/scenarios/late.rs` covers the leader.
