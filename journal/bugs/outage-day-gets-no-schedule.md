# outage-day-gets-no-schedule

State: open. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** PGLib's `case60_c`, with one more bus behind a coupler and a line that can't but be overloaded, gets no schedule. `0e0760a` publishes one, with an alarm.
- **Cause:** Probably `least_violating`, which since the fix of `avoidable-overload` fails a solve unless a stricter one proves its violation. With every area on fallback, nothing is then left to try.
- **Fix:** Three further solves, added for other days, didn't mend it. To publish without the proof would bring back avoidable overloads.
- **Cost:** None.
- **Test:** None yet. The tester's script needs PGLib's data, which this repository doesn't hold. Over 300 days on generated grids, with such a coupler, all got a schedule.
