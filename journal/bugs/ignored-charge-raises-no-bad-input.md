# ignored-charge-raises-no-bad-input

State: fixed. Rank 3.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** A charge point in kWh idled its battery, with no flag at the gateway.
- **Cause:** The area's receipt named only unknown stores.
- **Fix:** It also names each row of the delivery that it couldn't use.
- **Cost:** None.
- **Test:** `tests/bugs/payments/ignored-charge-raises-no-bad-input.py`, which failed without the fix.
