# gateway-restart-forgets-trip

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A breaker tripped while the area was down, and its point turned invalid. After a restart of the gateway, the area had it closed: 125%.
- **Cause:** The last good state, and that it was owed, were only in memory. So was the meter's backlog.
- **Fix:** The gateway saves all three (`memory.rs`): a move at once, and later dates and readings within 5 s. A state from the disk counts only if it is later than the area's. See [latest-good-state](../latest-good-state.md).
- **What remains:** Readings from before any copy has told the time are still only in memory, since their periods are unknown.
- **Cost:** A file for each area, which is synced at each move and each round of interrogations.
- **Test:** `tests/bugs/gateway/gateway-restart-forgets-trip.py`, which fails on 0.6.0, `a_restart_keeps_each_last_good_state_and_the_readings_that_the_area_has_missed`, and the gateway's seeded `tests/switchyard`.
