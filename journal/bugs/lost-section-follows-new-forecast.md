# lost-section-follows-new-forecast

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [stale-section-is-paid](stale-section-is-paid.md). The program before that fix holds.
- **How it showed:** An area's meter read 1.5 MW, with a section's plant of 1 MW in it. The neighbour took the section, and the area's next forecast had 0 for that plant. The area then fell back, and was scheduled at 1.5 MW while it drew 2.5. The neighbour's schedule had the plant too, so it counted twice. Listing the plant in `outages.csv` does the same.
- **Promise:** docs/internals/ties.md: "A fallback is the area's latest reading, plus the sections gained since, less those lost."
- **Cause:** Since `b03f5bfb`, `metered` in `crates/area/src/runner/meter.rs` declares the old reading again with the newest loads, and `section_gained` in `crates/ledger/src/fallback.rs` takes those off it. A lost section must go by what it was when the meter was read. One figure now serves both the statement and the fallback, which need different ones.
- **Elsewhere, by reading:** A new cycle or a weather update moves the figure too, so the fallback of an area whose meter is silent follows a plant that it no longer feeds. The fix's account admits this as a cost, but the known issues don't.
- **Fix:** The registry keeps the loads that were first declared with a reading, and takes a lost section off by those. Gained sections and statements go by the newest. It is a new command, so older logs replay as they did.
- **Rejected:** Having the area keep a lost section's last figure. A forecast between the reading and the switch would still move it, and a switch back would be paid by a stale one.
- **Test:** `tests/bugs/payments/lost-section-follows-new-forecast.py`, also with `--outage`.
