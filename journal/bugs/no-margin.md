# no-margin

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An area that kept within its `tolerance_mva` loaded a full line to 108.8%.
- **Cause:** The optimiser never read the tolerance.
- **Fix:** Each branch, and each guard against a contingency, keeps room for its share of every flexible area's tolerance. See
  [no-margin](../no-margin.md).
- **Cost:** A full branch carries that much less. Where the room can't be had, the schedule uses it, and now raises an alarm.
- **Test:** Its script.
