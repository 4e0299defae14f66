# restart-with-ties-unverifiable

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An area with several switched ties restarted across a gate, and reported `unverifiable` though all was intact.
- **Cause:** What the registry had saved was known only in memory, and verification didn't wait for it to be confirmed.
- **Fix:** The view itself now says which switches are known. A result also waits, for up to 5 s, for a switch that is really new.
- **Cost:** None.
- **Test:** `tests/bugs/orders/restart-with-ties-unverifiable.py`, which shows the bug on `0e0760a`. It needs real delays.
