# dear-area-spoils-all

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** One area's permitted price of 10,000 skipped the cycle, or left an avoidable overload.
- **Cause:** Its relief was dearer than the ordinary penalty, and the stricter solves failed through [the fixed give](spur-outage-no-schedule.md).
- **Fix:** The solve has its own unit of money, and the give shrinks in proportion to the price. A last solve has penalties 1,500 times the dearest area's price. Capping prices proved needless, and the area is never dropped for its price.
- **Cost:** None.
- **Test:** `tests/bugs/schedules/dear-area-spoils-all.py`, which shows the bug on `0e0760a`. The seeded days have dear areas too.
