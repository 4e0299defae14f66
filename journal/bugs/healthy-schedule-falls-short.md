# healthy-schedule-falls-short

State: fixed. Rank 3.

- **Found by:** a tester (a model), on a grid of 118 buses.
- **How it showed:** Schedules with no violation logged "the schedule falls short".
- **Cause:** It was logged for any ending but `Optimal`, so also where a little under 99.96% of the savings was proved. Why that grid's solves stopped is not known: 25 days on PGLib's `case118_ieee` all ended `Optimal` before the fix.
- **Fix:** It is logged once for each of the schedule's alarms. The ending is in the line that says `published`, and in `schedule.json`.
- **Cost:** A lawful schedule that haste has made dearer gives no warning.
- **Test:** None for the log. `crates/summary/tests/schedule.rs` tests the alarms.
