# handover-revives-withdrawn-rows

State: open. Rank 1.

- **Found by:** a model tester, on a build of 0.7.0. No release has it.
- **How it showed:** During a handover over a slow link, the old copy took a battery out of its rows for a list. The successor lacked that list, and brought the row back. With the link then cut, a line stayed at 106% with no alarm.
- **Cause:** The fix of [busy-feed-blocks-handover](busy-feed-blocks-handover.md) kept the note behind the standby, even for a document that had changed rows. We had thought that safe, since its sender has had no 200. But the plant has already followed it.
- **Fix:** No note waits once the copy has taken rows back, or for 5 s after that. So the handover waits for the standby, or the successor holds. A handover also ends only once the successor has every document that the old copy had when it gave way.
- **Cost:** A feed that keeps changing the present rows faster than the link carries it can still block a handover, or give a short hold.
- **Reopened:** With `--near`, on a machine loaded to four or five times its cores, the row came back in one run of eight and in one run of the whole suite. `3848b717` did not show it in eight runs, so the quicker intake of documents may have widened it.
- **What is left, by reading:** The old copy can take rows back between the successor's claim and its own hearing of it, or just before a note that the claim then fences. The successor never learns of that list if the link fails at once. `handover` then exits 1.
- **Remedy, untried:** After a handover, the successor holds unless it compares documents with the old copy within 3 s.
- **Test:** `tests/bugs/copies/handover-revives-withdrawn-rows.py`. Under its feed the handover now refuses, and with `--near` it ends.
