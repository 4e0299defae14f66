# future-reading-acknowledged

State: fixed. Rank 3.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** `AddReadings` answered `Done` to a reading past the latest date, and dropped it.
- **Cause:** It shared the filter of a declaration's earlier readings, but not the check of its date.
- **Fix:** It gets `RULE_LIMITS`. The call's other readings count, so one wrong date holds up no backlog.
- **Cost:** None.
- **Test:** `tests/bugs/payments/future-reading-acknowledged.py`, which failed without the fix.
