# viewer-false-alarms

State: fixed. Rank 2.

- **Found by:** a model tester, in a browser, on `0e0760a`.
- **How it showed:** With a `viewer` certificate, 380 areas and five pages open, the console said now and then that a healthy replica was not answering.
- **Cause:** Each page's poll searched the history, and summaries were fetched one to a call, which used up the identity's allowance. A refused ping was shown as silence.
- **Fix:** Pages share one look, at most twice a second. An ended cycle is searched once, and summaries are fetched twelve to a call. A replica that answers "over its limit" raises no alarm.
- **Cost:** Past events are listed for 64 cycles, and take 16 polls to fill in after a start.
- **Test:** `test_many_pages_stay_within_a_viewers_allowance` in `crates/console/browser/test_surroundings.py`, seen to fail without the fix. `crates/console/src/processes.rs` tests the alarms. With 380 areas, 70 cycles and 20 pages for 40 s, healthy replicas were called silent 448 times in 686 polls before the fix, and never in 801 after it.
