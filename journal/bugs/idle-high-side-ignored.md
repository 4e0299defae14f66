# idle-high-side-ignored

State: fixed. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** With a standby cable on a regulated substation's high side, a certified exchange took the `ext_grid` 5 Mvar past its limit.
- **Cause:** Whatever hung on the high side with an open end was dropped.
- **Fix:** The grid's limits move by the range of what such branches draw over the supply. Their currents keep their own ratings, and come off those of the breakers. Like the
  transformers' losses, their power is no part of the exchange, which is metered on the busbars.
- **Cost:** None.
- **Test:** `a_standby_cable_on_the_high_side_counts_towards_the_grids_limits_and_its_own` in `crates/grid/tests/inputs/taps.rs`. The script showed the bug before the fix, and held after it. `a_spare_transformer_counts_towards_the_breaker_in_front_of_it` covers the breakers, and was written after the fix. Each Rust test failed with its part of the fix taken out.
