# secure-national-day-too-slow

State: fixed. Rank 2.

- **Found by:** a developer (a model), with `bench/national.py`.
- **How it showed:** With ramps and every branch's outage, 9,241 buses had no schedule after about 90 s, so a cycle could miss its deadline.
- **Cause:** Joining the periods by their ramps never hurried, and the last check always ran.
- **Fix:** [Each stage heeds the time](../national.md#the-deadline), and large grids take far fewer steps.
- **Cost:** A schedule that runs out of time may pass ramps, or leave contingencies unchecked. Both are named, with an alarm.
- **Test:** `with_ramps_and_contingencies_every_stage_ends_soon_after_the_time_does`, in `crates/optimiser/tests/day/large.rs`.
