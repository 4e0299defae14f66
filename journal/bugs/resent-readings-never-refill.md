# resent-readings-never-refill

State: fixed. Rank 2.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** The registry lost a late row to `force-join`. Sent again, it got 200, and its period stayed unpaid.
- **Cause:** The area dropped a row that it knew, and sent again only those dated after the registry's newest.
- **Fix:** Each row notes the registry's fallback when it was acknowledged, and goes again if the registry has no later one. A row that is
  delivered anew goes again too.
- **Cost:** A start repeats the last call's rows.
- **Test:** `tests/bugs/payments/resent-readings-never-refill.py`, which failed without the fix.
