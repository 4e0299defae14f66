# star-taps-refused

State: open. Rank 2.

- **Found by:** a model tester, on `864b421`. `0e0760a` summarizes the file.
- **How it showed:** Three windings, with 9 taps of 1.5% each way on the medium side and an idle bus that may have 0.9 to 1.1 pu, were refused: "the voltage of its idle winding may pass the limits of that bus". That bus stays within 4% of the supply.
- **Cause:** `three_windings` in `crates/grid/src/circuit/substation/feeds.rs` judges the star point at both ends of the taps with the busbar in the band, which no stated supply gives.
- **Fix:** None yet. It should use the supplies that can occur.
- **Test:** `tests/bugs/sets/star-taps-refused.py`, expected to fail.
