# new-network-moves-breaker-point

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After a new network, a point switched another branch: 125%.
- **Cause:** Only the file's rows were pinned.
- **Fix:** Each breaker or outage point keeps the element that it first meant. If its name comes to mean another or none, the area holds,
  and names the points file. See [gateway-points](../gateway-points.md).
- **Cost:** A journal entry and a new message.
- **Test:** `tests/bugs/gateway/new-network-moves-breaker-point.py`, which the tester saw fail on `7cef2689`. Also
  `a_point_whose_branch_has_moved_leaves_no_day_until_it_is_renamed` in `crates/area/src/runner/tests/point_overlay.rs`, which uses the new
  messages and so was not run on the old code.
