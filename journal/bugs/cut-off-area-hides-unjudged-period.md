# cut-off-area-hides-unjudged-period

State: fixed. Rank 3.

- **Found by:** a model developer, with seeds 10101 and 10163 of the simulation's `--plant --rough --standby`.
- **How it showed:** A cut-off area had a switch that it couldn't report. The plans overloaded a line, and 3 s later its status said only that no replica answered.
- **Cause:** A period with no pass that can't be judged shows only in `uncertified`. Each new input cleared that for 5 s, while the withdrawal went unanswered.
- **Fix:** Input that gives no summary shows there after 1 s.
- **Cost:** None.
- **Test:** `a_cut_off_area_says_at_once_that_it_cannot_judge_the_running_period` in `crates/simulation/tests/seeds.rs` plays the first seed, which failed without the fix.
