# area-page-loses-chosen-time

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** An area on fallback, opened from the day's page at 06:00, showed the first period.
- **Cause:** With no summary to give a time, the page passed none.
- **Fix:** It passes the chosen period. Where an old summary's time lies outside the schedule, the page says so.
- **Cost:** None.
- **Test:** `test_it_follows_the_cycles_and_says_why_it_has_nothing_to_draw` in `crates/console/browser/test_day.py`.
