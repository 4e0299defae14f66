# star-taps-refused

State: fixed. Rank 2.

- **Found by:** a model tester, on `864b421`. `0e0760a` summarizes the file.
- **How it showed:** Three windings, with 9 taps of 1.5% each way on the medium side and an idle bus that may have 0.9 to 1.1 pu, were refused: "the voltage of its idle winding may pass the limits of that bus". That bus stays within 4% of the supply.
- **Cause:** `three_windings` in `crates/grid/src/circuit/substation/feeds.rs` judged the star point at both ends of the taps with the busbar in the band, which no stated supply gives.
- **Fix:** Where that check fails and the taps are on the lower side, the high winding's current is limited so that its drop from any stated supply keeps the idle bus within its limits. It is still refused if the supply alone passes them.
- **Cost:** The limit takes the current at its worst angle, so it can leave out much of the rating where the supply comes near that bus's limits.
- **Test:** `taps_below_the_star_point_keep_the_idle_bus_within_its_limits` in `crates/grid/tests/inputs/taps.rs`, seen to fail without the fix, and without the limit alone.
