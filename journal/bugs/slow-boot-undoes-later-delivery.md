# slow-boot-undoes-later-delivery

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A scheduler started 10 minutes slow, and its older list replaced an acknowledged outage.
- **Cause:** A date in the future was cut down to now.
- **Fix:** A file that is found under a wrong clock may have come at any time, so it conflicts.
- **Cost:** An alarm, until the right file is delivered.
- **Test:** `tests/bugs/deliveries/slow-boot-undoes-later-delivery.py`.
