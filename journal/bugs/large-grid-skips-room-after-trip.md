# large-grid-skips-room-after-trip

State: fixed. Rank 1.

- **Found by:** a model tester, with a script on the released program.
- **How it showed:** A weak parallel line reached 105.1% after a trip on 520 buses, and 95.6% on 480.
- **Cause:** On a large grid a trip was taken to triple a margin at most, and a weak line has next to none of its own.
- **Fix:** `MOST_RISE` and `most_after_trips` are gone. Grids of every size use distribution factors, as for [an idle tie](idle-tie-gets-no-room.md). The line reaches 95.6%.
- **Cost:** That of [the audit](../audit-of-room.md).
- **Test:** `tests/bugs/schedules/large-grid-skips-room-after-trip.py`. `a_large_grid_is_as_safe` in `crates/optimiser/tests/day/extremes.rs` covers the kind, and failed before the fix.
