# busy-feed-blocks-handover

State: open. Rank 3.

- **Found by:** a model tester, on `b8e59035`.
- **How it showed:** With a new `outages.csv` every 0.9 s, a pool's moves and drains waited from 28 s to over 100 s.
- **Cause:** A handover waits until the standby has the proof of the current summary, and each document replaces that.
- **Fix:** [In part](../pool.md). It remains on a link so slow that summaries change faster than their proofs cross it. The area runs on where it is.
- **Test:** None in the project.
