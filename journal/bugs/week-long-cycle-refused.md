# week-long-cycle-refused

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With 672 periods, an area of 40 buses could save no summary: "they hold over a million numbers".
- **Cause:** The limit was the same for any number of periods, and four classes of store take 1,500 numbers a period.
- **Fix:** A summary may have 4,000 numbers a period, where that is more.
- **Cost:** A decoded week may take 22 MB. An earlier release refuses such a summary.
- **Test:** `a_week_may_have_as_many_numbers_a_period_as_an_area_makes` in `crates/summary/tests/summary.rs`, seen to fail without the fix.
