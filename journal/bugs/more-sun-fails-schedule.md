# more-sun-fails-schedule

State: fixed. Rank 1.

- **Found by:** a model tester, on the real programs. 0.2.0 has it too.
- **How it showed:** With no solar error stated, a forecast of more sun failed a schedule, and left the area with no outputs. A CHP plant's higher limit did the same in `dispatch`.
- **Cause:** A witness holds positions within each device's range, so its outputs grew with the forecast. The evidence kept the proved ranges only under a solar error, and never a store's.
- **Fix:** Every page keeps each device's most power, and each store's least. Blends are read against those, as far as the device still has them. `check` accepts the shorter lists of earlier releases.
- **Cost:** 4 bytes of evidence for each device and period, and 8 for a store. Evidence of 0.1.0 and 0.2.0 lacks them, and no page has the ranges of Q. Such a change is left to [the mending](less-load-fails-schedule.md).
- **Test:** `devices_that_have_gained_power_keep_their_outputs` in `crates/summariser/tests/summaries/cycles.rs`, seen to fail without the plants' ranges and without the stores'. `tests/bugs/networks/more-sun-fails-schedule.py` is the tester's.
