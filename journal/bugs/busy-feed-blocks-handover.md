# busy-feed-blocks-handover

State: fixed. Rank 3.

- **Found by:** a model tester, on `b8e59035`.
- **How it showed:** With a new `outages.csv` every 0.9 s, a pool's moves and drains waited from 28 s to over 100 s.
- **Cause:** A handover waited until the area had a summary, and each document withdrew that.
- **Fix:** After 10 s, the summary is left to the successor. The area has none to lose, and the gate is over a minute off. [A slow link](slow-link-blocks-handover.md) still blocks it.
- **Cost:** A summary that takes over 10 s is begun again by the successor.
- **Test:** `tests/bugs/deliveries/busy-feed-blocks-handover.py`.
