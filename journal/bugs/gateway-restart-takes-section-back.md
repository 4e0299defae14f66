# gateway-restart-takes-section-back

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A gateway restarted while both of a tie's breakers were closed, and reported a switch that never happened. The neighbour passed at 125%.
- **Cause:** A first look dated the state, and replaced the area's earlier date.
- **Fix:** A gateway says whether it has seen the point move. If not, the area keeps its own date, and a new point that is found on within 15 minutes of a switch disputes it. See [latest-good-state](../latest-good-state.md#ties).
- **What remains:** If the tie is disputed for another cause while both breakers are closed, a point that is on still settles it for its own side.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/gateway-restart-takes-section-back.py`, which fails on 0.6.0.
