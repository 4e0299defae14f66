# saved-taps

State: fixed. Rank 1.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** With an off-load tap at −1, a certified dispatch gave 1.105 pu against a limit of 1.08.
- **Cause:** SimBench's converter sets no `tap_changer_type`, and the reader followed pandapower 3 in ignoring such a tap.
- **Fix:** It [counts](../unmodelled-equipment.md) in a table with `autoTap`. Elsewhere it is refused, once the area has a band.
- **Cost:** Those grids' sets change.
- **Test:** `a_tap_with_no_type_counts_in_simbenchs_files_and_is_refused_in_others` in `crates/grid/tests/inputs/controls.rs`, seen to fail without the fix.
