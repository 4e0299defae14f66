# move-makes-renewal-cry-theft

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** With certificates of three minutes, two of three areas that had been moved logged that another copy had renewed their keys, and advised revoking them. Each renewed later.
- **Cause:** A key may have two lines of renewals. That of a copy which has left still counts until a quarter of its certificate's life is left.
- **Fix:** In a pool the two copies share one line. The active one renews, and gives the other its key within 10 s. A waiting copy renews by itself only once a third of the life is left.
- **Cost:** A copy that is cut off from the active one has a third of its certificate's life to ride out an outage of the registry, where it had half.
- **Test:** `tests/bugs/copies/move-makes-renewal-cry-theft.py`.
