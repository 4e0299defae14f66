# shared-load-error-gets-no-room

State: fixed. Rank 1.

- **Found by:** a model developer, who had rejected the fix by argument.
- **How it showed:** With over nine areas, each could be within its stated load error and a line overloaded, with no alarm. The manual left that to the ratings.
- **Cause:** Loads' errors were added as if independent, which they aren't in a cold snap.
- **Fix:** They add in full. The old rule is the optimiser's switch `Rules::are_loads_independent`, which is off.
- **Cost:** Dearer days. The figures are with [the audit](../audit-of-room.md).
- **Test:** `tests/bugs/schedules/shared-load-error-gets-no-room.py`, in which the line reached 106.0% before and 95.0% now, and `misses_add_in_full_unless_many_areas_loads_are_said_to_be_independent` in `crates/optimiser/tests/day/misses.rs`.
