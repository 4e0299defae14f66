# mending-misses-outputs

State: open. Rank 2.

- **Found by:** a model tester, as a lead, on the fix of [less-load-fails-schedule](less-load-fails-schedule.md). It is what remains of that bug.
- **How it showed:** After a change to an area's files, `dispatch` refused about 10 of 7,216 series on the set's edge, though the outputs that it gave before still fitted. Most followed a battery's new efficiency. With proofs of earlier releases, more sun can do it too.
  A running area mends in the same way, so it could report a needless `failed`. That was not shown.
- **Cause:** Not traced. Mending goes one period at a time, so it can't have a store prepare for a later one. Older proofs lack the ranges of P that were proved.
- **Fix:** None was tried. It would take a search over the whole day.
- **Cost:** None.
- **Test:** `tests/bugs/sets/mending-misses-outputs.py` is expected to fail.
