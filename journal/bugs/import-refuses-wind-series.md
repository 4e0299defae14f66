# import-refuses-wind-series

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A wind series with a standby draw, or one metered negative, was refused.
- **Cause:** The draw became a share below -0.05, and the sign of the factor was judged alone.
- **Fix:** The product is judged. A draw counts as giving nothing, with a note. A Python `range` of elements is read too.
- **Cost:** A flexible plant's standby draw is left to the loads' error.
- **Test:** `a_plants_series_may_dip_below_zero_or_be_metered_negative` in `crates/grid/tests/inputs/import.rs`. Seen to fail without the
  fix.
