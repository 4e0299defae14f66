# lost-move-hides-all-history

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A lone store lost its last move. All 16 earlier cycles were unreadable too, and the horizon stopped.
- **Cause:** Each look-up began at the newest root of the index.
- **Fix:** If part of the index is lost, a look-up goes back through the earlier moves' roots. What it then can't find is an error, and
  never "not found". The horizon still stays where it is, with its alarm, until the last move is put back.
- **Cost:** None.
- **Test:** `a_lost_move_hides_no_earlier_one` in `crates/simulation/tests/scenarios/horizon/last_copies.rs`, which failed before the fix.
