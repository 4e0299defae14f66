# abandoned-put-undoes-switch

State: fixed. Rank 2.

- **Found by:** a model tester, on `dbe54865`.
- **How it showed:** A `PUT` of a switch timed out at a paused area, and the switch back was renamed in. On waking, the area disputed the tie, and neither neighbour had a summary.
- **Cause:** An abandoned `ties.csv` was still placed, so the older switch was reported last.
- **Fix:** It is placed only if each row repeats, or is dated after, the latest that its tie has had. So a switch that is never sent again still counts.
- **Cost:** A file with one older row is dropped whole. Its sender had no answer, and must send it again.
- **Test:** `tests/bugs/deliveries/abandoned-put-undoes-switch.py`, also with `--puts`.
