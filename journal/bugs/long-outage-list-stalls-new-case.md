# long-outage-list-stalls-new-case

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Beside 127,750 outages, a new case took 62 s, and a gate missed its deadline.
- **Cause:** Each row was compared with every other.
- **Fix:** Rows are indexed, and each reference is checked once.
- **Cost:** None.
- **Test:** Its script, which now publishes after 2 s.
