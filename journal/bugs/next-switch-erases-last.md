# next-switch-erases-last

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** During a cut, a third `PUT` of `ties.csv` erased the second, which had got 200. The area then passed on the wrong
  feeder.
- **Cause:** Unsent switches lived only in the latest file.
- **First fix:** They wait in a queue, the last eight of each tie, which is saved in `state/switches`. A refused one holds up no other. The queue
  is saved just after the 200 and not before it, so a kill in that moment, after two deliveries in a row, can still lose the first.
- **Its cost:** A new file in `state`, and a sync for each switch.
- **Test:** `switches_that_a_cut_holds_up_all_arrive_even_after_a_restart` in `crates/area/tests/ties`, seen to fail on `0e0760a`.
- **Shown again** by a model tester, on `7cef2689`: With a full disk and no registry, two switches got 200, and a restart lost the first. The queue was saved after the answer.
- **Fix:** `PUT` waits for the journal, and answers 503 for a switch that can't be saved.
- **Cost:** A sync before the answer.
- **Test:** `tests/bugs/deliveries/next-switch-erases-last.py`.
