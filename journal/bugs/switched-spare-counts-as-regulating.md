# switched-spare-counts-as-regulating

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With a spare that has no taps switched in, the area passed while its busbar had 0.928 pu.
- **Cause:** The saved switches decided that the substation regulates, and any transformer then counted.
- **Fix:** Each transformer that feeds a busbar is judged under the live switching. One without taps is refused by name, even under
  `regulated_substation = true` if the file shows taps on another.
- **Cost:** The area has no summary while the spare feeds it, since no band then holds.
- **Test:** `a_spare_with_no_taps_is_refused_once_it_is_switched_in` in `crates/grid/tests/inputs/taps.rs`. Seen to fail without the fix.
