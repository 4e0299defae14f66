# unrated-substation-refused

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A stock case with an unrated transformer was refused for "limits of -999 and NaN".
- **Cause:** Its greatest losses were infinite.
- **Fix:** Where a limit on the exchange must cover them, it gets a limit on its current.
- **Cost:** No more current than drops 0.3 pu across it.
- **Test:** `an_unrated_transformer_leaves_room_within_the_grids_limits` in `crates/grid/tests/inputs/taps.rs`. Seen to fail without the
  fix.
