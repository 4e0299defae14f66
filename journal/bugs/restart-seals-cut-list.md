# restart-seals-cut-list

State: fixed. Rank 1.

- **Found by:** a model tester, on the first form of [the delivery log](../deliveries.md).
- **How it showed:** A cut list was believed after a hard link and a restart: 130%.
- **Cause:** At a start, any new change time passed for a seal.
- **Fix:** It doesn't for a file that was edited while it was in force.
- **Test:** `tests/bugs/deliveries/restart-seals-cut-list.py`.
