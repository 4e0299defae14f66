# later-outputs-outlast-their-charge

State: fixed. Rank 2.

- **Found by:** a model developer, from the simulation's `--plant --rough --standby --first 11027 --seeds 1`. It has not been shown on real processes.
- **How it showed:** 3.1 s after a switch, the rows of two periods that were yet to begin would have overdrawn a charger. Wrong rows must go within 3 s. They had an alarm, and were right at the next look.
- **Cause:** A period's stores start where the booked rows of the earlier ones leave them. So its own rows are only seen to be wrong once those have been replaced,
  and it then gets 2.25 s of its own (`Course::review`). Each period in a chain can add that much.
  In the seed's log, both later periods got their new rows before the running one, whose own then put the charger further behind.
- **Fix:** Before new rows are written, each later period is judged as if they had been booked (`foresee` in `steering.rs`). One that they make wrong gets only the time that the earlier period had left, and with none left it goes in the same writing.
  Inheriting that time after the booking was weighed too. It leaves wrong rows for one writing per period of the chain.
- **Cost:** A later period is judged twice for each such change. After a slow search, or when an earlier period regains its outputs, it has an alarm and no rows until its own search ends.
- **Test:** `outputs_that_rest_on_withdrawn_ones_go_within_three_seconds_of_the_input` in `crates/area/src/runner/tests/searches.rs`, and seed 11027 in `crates/simulation/tests/seeds.rs`. Both failed without the fix.
