# audit-takes-twice-its-days

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** While moves kept coming, a bundle went unread for 2.5 times `audit_days`.
- **Cause:** The time was shared among the moves so far, while the end of the round moved away.
- **Fix:** Each new move calls for one more step, and a late step shortens the next rest.
- **Cost:** One more move is read for each that is made.
- **Test:** `the_audit_goes_round_in_time_while_moves_keep_coming` in `crates/simulation/tests/scenarios/horizon/last_copies.rs`, which
  failed before the fix.
