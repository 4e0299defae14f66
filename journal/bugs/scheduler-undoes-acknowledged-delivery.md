# scheduler-undoes-acknowledged-delivery

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An administrator with a slow clock delivered an outage, and a scheduler at once put its old list back.
- **Cause:** An earlier date in the registry was taken for a restore.
- **Fix:** The scheduler looks for its own delivery in the registry's history. If that has it, it was replaced.
- **Cost:** A few reads of history in that case.
- **Test:** `tests/bugs/deliveries/scheduler-undoes-acknowledged-delivery.py`.
