# busy-feed-blocks-handover

State: fixed. Rank 2.

- **Found by:** a model tester, on `b8e59035`.
- **How it showed:** With a new `outages.csv` every 0.9 s, a pool's moves and drains waited from 28 s to over 100 s. So did a pair's handover, with 20 forecasts a second, or with three a second over a slow link.
- **Cause:** A handover waits until the standby has every document and the proof of the current summary, and each document replaces that. Passing either on takes three or four round trips.
- **Failed:** `b39d0e78` left the summary to the successor after 10 s, and let the note pass the standby after 1 s. Of six runs on busy cores, two moved, three stayed blocked, and one successor held.
- **Fix:** After 5 s clear of any gate, a handover asks only that the standby have what the active copy had then, or 10 s ago if that is later. If three summaries have been begun meanwhile, it leaves the next to the successor. The note stays behind the standby throughout. A copy whose wanted document has been replaced is sent the newer ones at once. [The design](../handover-under-load.md) has the reasons.
- **Cost:** Such a successor has no summary until it has made one, and gets the last seconds' documents from the old copy just after it takes over. Their senders have had no 200.
- **Test:** `tests/bugs/deliveries/busy-feed-blocks-handover.py --far`, and `tests/bugs/copies/note-ahead-holds-successor.py` in a pool.
