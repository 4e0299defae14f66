# load-widens-substation-hunt

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Hunting taps took a loaded busbar 0.002 pu outside its imported band.
- **Cause:** The step was taken at no load.
- **Fix:** It is widened by (v + d)/(v − d) at the rating, and by the shunts' feedback, as an inner regulator's is.
- **Cost:** A step counts about 1.4 times at 16% impedance, so such areas need wider bands.
- **Test:** `an_imported_band_takes_in_the_steps_of_a_loaded_substation` in `crates/grid/tests/inputs/whole_ranges.rs`. It was written with
  the fix, and only the script was seen to fail without it.
