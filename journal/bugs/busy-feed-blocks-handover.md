# busy-feed-blocks-handover

State: open. Rank 2.

- **Found by:** a model tester, on `b8e59035`.
- **How it showed:** With a new `outages.csv` every 0.9 s, a pool's moves and drains waited from 28 s to over 100 s. So did a pair's handover, with 20 forecasts a second, or with three a second over a slow link.
- **Cause:** A handover waits until the standby has every document and the proof of the current summary, and each document replaces that. Passing either on takes three or four round trips.
- **Fix:** None. The area runs on where it is. `b39d0e78` left the summary to the successor after 10 s. With 20 forecasts a second, the area then moved with no gap in three runs of three.
  But with six at once on busy cores, two moved, three stayed blocked, and one successor held for a moment, since it lacked a noted forecast. A wait is better than a gap, so that was undone.
  A fix must keep the note from passing the standby for the whole handover, and not only for 1 s. A slow link also needs documents to be sent unasked, which changes its protocol.
- **Test:** `tests/bugs/deliveries/busy-feed-blocks-handover.py --far`.
