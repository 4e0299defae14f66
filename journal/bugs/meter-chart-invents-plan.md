# meter-chart-invents-plan

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** The Plan line ran through periods that had no plan.
- **Cause:** Unknown periods were dropped from one polyline.
- **Fix:** Every line breaks at an unknown period.
- **Cost:** None.
- **Test:** `tests/bugs/reports/meter-chart-invents-plan.py`, which failed without the fix.
