# confirmed-leap-still-paid

State: fixed. Rank 3.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** After `confirm-leap`, the period in which the clocks were put right was still paid by the leap's cycle, though the area had no outputs when it really came.
- **Cause:** A first record gave way only to a later one, and that period had none.
- **Fix:** A confirmation now notes when the clocks went back, from the timeline. A line of a cycle that this makes [void](../void-cycles.md) shows as skipped.
- **Cost:** A new command in log version 9. A leap that was confirmed under 0.6.0 keeps its statements.
- **Test:** `tests/bugs/payments/confirmed-leap-still-paid.py`.
