# unlisted-area-hides-overload

State: fixed. Rank 1.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** `interfaces.csv` misspelt an area. A 100 MVA line had to bring 129 MW, and `overload_mw` was 0.
- **Cause:** The area was left out of the flows, with a log line.
- **Fix:** A file that loses an enrolled area is refused. An area that was never listed counts as unserved, with an alarm.
- **Cost:** An area must be retired before its row goes.
- **Test:** `a_new_set_keeps_every_rating_and_every_enrolled_area` and `an_unlisted_area_counts_as_unserved`, in `crates/scheduler`.
