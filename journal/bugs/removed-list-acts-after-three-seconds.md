# removed-list-acts-after-three-seconds

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After a list was removed, wrong outputs stood for 4.3 s.
- **Cause:** The search's time began after the 2 s in which a list may be replaced.
- **Fix:** It counts from the removal: 2.6 s.
- **Cost:** A slow search withdraws the outputs until it ends.
- **Test:** `tests/bugs/deliveries/removed-list-acts-after-three-seconds.py`.
