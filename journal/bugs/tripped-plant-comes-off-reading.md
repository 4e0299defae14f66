# tripped-plant-comes-off-reading

State: open. Rank 1.

- **Found by:** a model tester, on the fix of [lost-section-follows-new-forecast](lost-section-follows-new-forecast.md). `3848b717` has it too. The code between the two fixes held in the first case, but failed on any forecast after the switch, which is the commoner.
- **How it showed:** A section's 1 MW plant tripped. The meter showed that, 2.5 MW, a second before `outages.csv` did. The neighbour took the section, and the area fell back at 3.5 MW while it drew 2.5. With `--late` the plant runs, and a reading of 1.5 MW from before the switch arrives after the switch and the list. The area falls back at 1.5 MW, and draws 2.5.
- **Promise:** docs/internals/ties.md: "A fallback is the area's latest reading, plus the sections gained since, less those lost", and "the order of arrival doesn't matter."
- **Cause:** `keeping_read_loads`, in `crates/ledger/src/fallback.rs`, takes the loads that were planned when the reading arrived for those that the meter held. They differ if the reading and the news of the plant pass each other.
- **Tried:** Nothing yet.
- **Remedy:** For `--late`, declare a reading with the loads that stood at its date. The first case can't be told from a trip just after the reading, since the list has no time. A new reading mends both.
- **Test:** `tests/bugs/payments/tripped-plant-comes-off-reading.py`, also with `--late`.
