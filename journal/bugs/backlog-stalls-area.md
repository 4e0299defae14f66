# backlog-stalls-area

State: fixed. Rank 1.

- **Found by:** a model tester, on the first form of [documents](../area-documents.md). No release had it.
- **How it showed:** After 1,000 meter files in kW, an outage went unheeded for over 95 s, with the line at 124%.
- **Cause:** Each answer held a hearing of its own, whose cost grew with the square of the backlog.
- **Fix:** An answer uses the last hearing unless more is kept, and a hearing remembers which revision stands.
- **Test:** None in the project, since only a time shows it.
