# chp-past-its-limit

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A CHP plant whose limit was 0 was told to give 2 MW.
- **Cause:** `p_min_mw` overrode the limit.
- **Fix:** Below `p_min_mw` it gives its plan if that is within the limit, as in a ramp, and is off if not.
- **Cost:** None.
- **Test:** `a_chp_plant_never_passes_its_limit_which_is_a_share_of_its_rating` in `crates/grid/tests/inputs/elements.rs`. Seen to fail
  without the fix.
