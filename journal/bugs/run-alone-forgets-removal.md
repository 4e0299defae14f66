# run-alone-forgets-removal

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A list was removed while one copy ran with no peer. The standby later kept it, at 127%.
- **Cause:** A copy alone noted no changes, so the list passed for lost.
- **Fix:** A copy alone keeps [the delivery log](../deliveries.md) too.
- **Cost:** A sync for each new forecast or list.
- **Test:** `tests/bugs/deliveries/run-alone-forgets-removal.py`.
