# new-point-ends-wiped-hold

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A wiped area rightly held for a lost gateway's open breaker. One more point at another gateway ended the hold: 125%.
- **Cause:** Once the digest of all points differed, only their number was compared.
- **Fix:** The note has a short digest of each point. Each must have a good state since, or be newly unused. A gateway lists the rows that were deleted from its file as unused. See [latest-good-state](../latest-good-state.md).
- **What remains:** Beyond 8,192 points, or by a note of 0.6.0, the points have no names. The area then waits for just the same set, unless some point is newly unused.
- **Cost:** The note grows by 5 bytes a point, and has a new format.
- **Test:** `tests/bugs/gateway/new-point-ends-wiped-hold.py`, which fails on 0.6.0, and `a_wiped_area_waits_for_just_the_points_that_it_had`.
