# week-gap-loses-its-paid-periods

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A gap of a week was filled a minute after it ended, and its first period stayed empty.
- **Cause:** The limit was a row's age, and older rows were dropped silently.
- **Fix:** A row counts for six weeks. Older ones are refused on the area's timeline.
- **Cost:** Up to 3,360 more dates in a snapshot.
- **Test:** `a_reading_counts_for_six_weeks_and_is_then_refused_on_the_timeline` in `crates/ledger/tests/rules/accounts.rs`. That was
  written after the fix, and not seen to fail. The tester's script fails on `7cef2689`, and holds now.
