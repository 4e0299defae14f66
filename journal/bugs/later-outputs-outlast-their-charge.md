# later-outputs-outlast-their-charge

State: open. Rank 2.

- **Found by:** a model developer, from the simulation's `--plant --rough --standby --first 11027 --seeds 1`. It has not been shown on real processes.
- **How it showed:** 3.1 s after a switch, the rows of two periods that were yet to begin would have overdrawn a charger. Wrong rows must go within 3 s. They had an alarm, and were right at the next look.
- **Cause:** A period's stores start where the booked rows of the earlier ones leave them. So its own rows are only seen to be wrong once those have been replaced,
  and it then gets 2.25 s of its own (`Course::review`). Each period in a chain can add that much.
  In the seed's log, both later periods got their new rows before the running one, whose own then put the charger further behind.
- **Fix:** None tried. A later period could inherit the time of the input that moved the earlier one. It would then often have no time left for a search, and be withdrawn with an alarm.
- **Test:** `outputs_that_rest_on_withdrawn_ones_go_within_three_seconds_of_the_input` in `crates/area/src/station/tests/searches.rs` is an expected failure.
