# busy-feed-blocks-handover

State: open. Rank 3.

- **Found by:** a model tester, on `b8e59035`.
- **How it showed:** With a new `outages.csv` every 0.9 s, a pool's moves and drains waited from 28 s to over 100 s.
- **Cause:** A handover waits until the standby has the proof of the current summary, and each document replaces that.
- **Fix:** None. A handover that stopped waiting for the summary after half its patience [was undone](old-409-blocks-handover.md). The area runs on where it is.
- **Test:** None in the project.
