# stated-error-overloads-grid

State: fixed. Rank 1.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** An area with a solar error of 20% was behind a full line. The sun fell 10% short, and the line was at 125%, with no alarm.
- **Cause:** Margins read only `tolerance_mva`, and no summary said how many MW its errors were.
- **Fix:** Each period of a summary has a `miss`, and branches keep room for it, also after contingencies and for areas on fallback. A schedule that lacks the room raises an alarm. See [room-for-errors](../room-for-errors.md).
- **Cost:** That entry has the figures.
- **Test:** `crates/optimiser/tests/day/misses.rs`, `a_summary_says_how_far_the_stated_errors_move_the_exchange` in the summariser, and `an_area_whose_summary_states_no_miss_gets_room_by_what_it_declared` in the scheduler.
