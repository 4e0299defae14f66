# standby-takes-cut-list

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A shipment made the standby believe a list that was cut after its header: 150%.
- **Cause:** A shipment looked at the folder as if nothing were in force.
- **Fix:** It takes the usual look first.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/standby-takes-cut-list.py`.
