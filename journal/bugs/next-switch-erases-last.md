# next-switch-erases-last

State: open. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** During a cut, a third `PUT` of `ties.csv` erased the second, which had got 200. The area then passed on the wrong
  feeder.
- **Cause:** Unsent switches lived only in the latest file.
- **Fix:** They wait in a queue, the last eight of each tie, which is saved in `state/switches`. A refused one holds up no other. The queue
  is saved just after the 200 and not before it, so a kill in that moment, after two deliveries in a row, can still lose the first.
- **Cost:** A new file in `state`, and a sync for each switch.
- **Test:** `switches_that_a_cut_holds_up_all_arrive_even_after_a_restart` in `crates/area/tests/ties`, seen to fail on `0e0760a`.
- **Reopened:** Model testers showed on `7cef2689` that the fix left a case. Its script of this name in `tests/bugs` is an expected failure.
