# returning-copy-drops-trip

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A copy that was cut off saved a trip, and the point turned invalid. When it came back as the standby, the area had the breaker closed: 125%.
- **Cause:** The active copy's points replaced the standby's.
- **Fix:** A standby keeps each state that it has had later, and gives its points back with each receipt until the active copy has them. See [latest-good-state](../latest-good-state.md).
- **Cost:** One field in the pair's receipt.
- **Test:** the gateway's seeded `tests/switchyard`, which fails if the copies don't merge. `tests/bugs/gateway/returning-copy-drops-trip.py`, which fails on 0.6.0, is also met by the gateway's own memory.
