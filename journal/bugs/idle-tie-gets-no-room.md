# idle-tie-gets-no-room

State: fixed. Rank 1.

- **Found by:** a model tester, with a script on the released program.
- **How it showed:** After the trip of a tie that carried 7 MW, the stated miss took a line to 105.4%, with no alarm.
- **Cause:** The trip lowered the line's flow but raised its share of the miss. The check noted no loading under the intact one, and scaled the miss by the rise in flow. With no guard there was no alarm either.
- **Fix:** The check carries each tripped element's margin through its true distribution factor, and `share_with_misses` is gone. The alarm comes from [the audit](../audit-of-room.md), which looks at every trip. The line reaches 96.4%.
- **Cost:** That of [the audit](../audit-of-room.md).
- **Test:** `tests/bugs/schedules/idle-tie-gets-no-room.py`. `crates/optimiser/tests/day/extremes.rs` covers the kind, and failed before the fix.
