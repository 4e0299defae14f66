# going-back-drops-outages

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After going back to 0.3.0 by the changelog, a plant and a line that were out were used.
- **Cause:** The steps put back each area's old lists, and left out the schedulers' folders.
- **Fix:** The steps keep the live lists, and give both schedulers the inputs in force.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/going-back-drops-outages.py`.
- **Since 0.6.0:** Going back to 0.4.0 or earlier is not offered, so those steps and that test are gone.
