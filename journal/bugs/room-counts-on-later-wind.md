# room-counts-on-later-wind

State: fixed. Rank 1.

- **Found by:** a model tester, with a script on the released program.
- **How it showed:** With a town's load 10% up, as it had stated, a line reached 105.6% in the first period, with no alarm.
- **Cause:** Shares came from the middle period of the day, when a calm wind park had a wide range. Only headroom was corrected for, and the alarm used the same shares.
- **Fix:** The correction is now from the weights that the shares were found for to what each period's generators really give. The alarm comes from [the audit](../audit-of-room.md). The line reaches 98.8%.
- **Cost:** That of [the audit](../audit-of-room.md).
- **Test:** `tests/bugs/schedules/room-counts-on-later-wind.py`. `crates/optimiser/tests/day/extremes.rs` covers the kind, and failed before the fix.
