# delayed-row-recloses-breaker

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A list that said "closed" waited at a cut-off standby. The breaker tripped, its point turned invalid, and the list then undid the trip: 125%.
- **Cause:** A row was dated by when it came into force.
- **Fix:** It is dated by when its list first reached either copy. If several lists come into force together, it lies between the first and the last, and an unclear order holds. See [latest-good-state](../latest-good-state.md).
- **What remains:** A row whose first list is still held up, while a later list repeats it, is dated by the later. So is a list that is held up before it reaches either copy.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/delayed-row-recloses-breaker.py`, which fails on 0.6.0, `a_row_that_was_held_up_counts_from_when_its_first_list_came`, and the gateway's seeded `tests/switchyard`.
