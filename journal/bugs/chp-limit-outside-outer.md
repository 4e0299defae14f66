# chp-limit-outside-outer

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A CHP plant's own plan lay 0.5 MVA outside `outer`.
- **Cause:** Its limit was a share of a rating that `s_mva` had already cut.
- **Fix:** It is a share of `p_mw`.
- **Cost:** None.
- **Test:** `a_chp_plant_never_passes_its_limit_which_is_a_share_of_its_rating` in `crates/grid/tests/inputs/elements.rs`. Seen to fail
  without the fix.
