# last-date-crashes-both-schedulers

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After a delivery dated 9999, the next file ended both schedulers, at every start.
- **Cause:** Each date had to follow the one before, and that overflowed.
- **Fix:** A date over a minute ahead says nothing of the order, and isn't passed on.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/last-date-crashes-both-schedulers.py`.
