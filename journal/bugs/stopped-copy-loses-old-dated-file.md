# stopped-copy-loses-old-dated-file

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A prepared outage was moved in at a stopped active copy, and the standby's list overwrote it.
- **Cause:** An old date passed for a restore.
- **Fix:** In [the delivery log](../deliveries.md), a file that came by itself follows all that its machine had, and the standby's twin of that.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/stopped-copy-loses-old-dated-file.py`.
