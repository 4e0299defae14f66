# netted-bus-voids-results

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of [zero-forecast-outranks-meter](zero-forecast-outranks-meter.md). No release has it.
- **How it showed:** With a load and roofs at one bus, a reading that was 0.05 MW off made a result `unverifiable`.
- **Cause:** The allowance was a share of the loads after each bus had been netted.
- **Fix:** It sums the loads themselves.
- **Cost:** None.
- **Test:** `tests/bugs/outputs/netted-bus-voids-results.py`.
