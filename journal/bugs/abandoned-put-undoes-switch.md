# abandoned-put-undoes-switch

State: open. Rank 2.

- **Found by:** a model tester, on `dbe54865`.
- **How it showed:** A `PUT` of a switch timed out at a paused area, and the switch back was renamed in. On waking, the area disputed the tie, and neither neighbour had a summary.
- **Cause:** An abandoned `ties.csv` is still placed, so the older switch is reported last.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/abandoned-put-undoes-switch.py`, an expected failure.
