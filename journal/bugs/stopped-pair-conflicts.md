# stopped-pair-conflicts

State: fixed. Rank 1.

- **Found by:** a model tester, on the first form of [the delivery log](../deliveries.md).
- **How it showed:** Both copies were stopped in turn, and got every forecast. The former standby started first, and held even once the other was up.
- **Cause:** Only the other's log knew that these bytes followed the witnessed ones.
- **Fix:** A copy that holds learns that from the standby's receipt. It still holds until the other starts, or the file comes again.
- **Test:** `tests/bugs/deliveries/stopped-pair-conflicts.py`.
