# spare-three-windings-refused

State: fixed. Rank 3.

- **Found by:** a model, in reviewing this round's fixes.
- **How it showed:** A regulated substation was refused if a spare three-winding transformer was live from the high side only. The message said that both its lower windings were in use.
- **Cause:** Its high winding is closed, so it counted as feeding a busbar.
- **Fix:** It is a spur, like a standby cable: its no-load power counts towards the grid's limits and its breaker's rating.
- **Cost:** None.
- **Test:** `a_spare_with_three_windings_that_is_live_from_the_high_side_is_idle` in `crates/grid/tests/inputs/taps.rs`, seen to fail without the fix.
