# refused-breaker-still-passes

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** With a full disk, an area refused a breaker's opening, kept its summary and passed an impossible schedule.
- **Cause:** A delivery that failed changed nothing.
- **Fix:** A state counts at once, in memory. While it can't be saved, the area has no summary and no outputs. See
  [gateway-points](../gateway-points.md).
- **Cost:** None.
- **Test:** `tests/bugs/gateway/refused-breaker-still-passes.py`, which the tester saw fail on `7cef2689`. Also
  `a_move_that_cannot_be_saved_leaves_no_day_and_is_not_acknowledged` in `crates/area/src/runner/tests/point_overlay.rs`, which uses the new
  messages and so was not run on the old code.
