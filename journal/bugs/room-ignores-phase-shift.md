# room-ignores-phase-shift

State: fixed. Rank 1.

- **Found by:** a model tester, with a script on the released program.
- **How it showed:** With two transformers of 150° in a loop, the stated miss took a line to 110.6%. On other loops far too much room was kept.
- **Cause:** Shares were taken with every angle at 0, where such a transformer looks like a negative reactance.
- **Fix:** They are taken at the unloaded grid's angles, and [the audit](../audit-of-room.md) takes its own at the dispatch. The line reaches 95.1%, as with no shift.
- **Cost:** None.
- **Test:** `tests/bugs/schedules/room-ignores-phase-shift.py`. `crates/optimiser/tests/day/extremes.rs` covers the kind, and failed before the fix.
