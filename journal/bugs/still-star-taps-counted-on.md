# still-star-taps-counted-on

State: fixed. Rank 2.

- **Found by:** a model tester, as a lead.
- **How it showed:** A regulated substation had three windings, with taps at the star point and no `tap_step_degree`. It got a set for a band of 0.98 to 1.02 pu. In pandapower 3.5.6 its busbar stood at 0.9425 pu at the lowest supply, with the taps at neutral or at either end.
- **Cause:** pandapower 3 turns such a step into no number, and then ignores it. The reader did the same for the saved position, but gave the range of the taps an angle of 0.
- **Fix:** The file's columns say that the taps move, and pandapower that they don't. Either guess can be unsafe, so a regulated substation is refused, and the message names the cell to fill.
  Taps with no `tap_changer_type` are still taken to move under load, as the manual now says.
- **Cost:** Such a file needs a `tap_step_degree` of 0, or `regulated_substation = false`.
- **Test:** `taps_that_pandapower_never_moves_are_not_counted_on` in `crates/grid/tests/inputs/taps.rs`, seen to fail without the fix.
