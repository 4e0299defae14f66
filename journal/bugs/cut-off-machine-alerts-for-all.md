# cut-off-machine-alerts-for-all

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** One cut-off machine of four raised `FlexgateMachineLost` for all four.
- **Cause:** The rule counted the cut-off machine's own view.
- **Fix:** A view that hears no other machine counts only if all are like that. Two other rules share this, by a recording rule.
- **Cost:** None.
- **Test:** `tests/bugs/copies/cut-off-machine-alerts-for-all.py`, with a real Prometheus, and `deploy/alerts.test.yml`.
