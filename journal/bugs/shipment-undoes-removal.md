# shipment-undoes-removal

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A shipment wrote back a list that the standby had just lost on purpose: 127%.
- **Cause:** A removal was noted only once it was believed.
- **Fix:** It enters [the delivery log](../deliveries.md) when it is first seen.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/shipment-undoes-removal.py`.
