# corrections-wait-ever-longer

State: fixed. Rank 2.

- **Found by:** a model tester.
- **How it showed:** One-row corrections in a row, with no new reading, reached the statement after 0.5, 0.5, 1.5, 4.4, 13.5 and 40.5 s.
- **Cause:** The pause between calls for a backlog tripled after each call, whatever its size and outcome.
- **Fix:** [A budget of rows](../meter-readings.md#the-pace) sets the pace, and only a failure lengthens the pause.
- **Cost:** None.
- **Test:** `tests/bugs/payments/corrections-wait-ever-longer.py`.
