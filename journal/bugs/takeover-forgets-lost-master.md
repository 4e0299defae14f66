# takeover-forgets-lost-master

State: fixed. Rank 1.

- **Found by:** a model tester, on `4b42f009`.
- **How it showed:** The control room was cut off, and the active copy and its gateway stopped. The successor passed a schedule that took 0.259 MWh from a battery with 0.110, with no alarm. So did an area that restarted without its gateway.
- **Cause:** The fix of `gateway-link-loss-unseen` kept only in memory that a master was ever linked.
- **Fix:** The journal has which gateways carry outputs, and until when their link is accounted for. The registry witnesses the first, for a wiped or restored copy. See [gateway-points](../gateway-points.md#whether-the-plant-follows-a-master).
- **Cost:** Two journal entries. A restart no longer takes an area back to the output files: its gateway must run once without outputs.
- **Test:** `tests/bugs/gateway/takeover-forgets-lost-master.py`, which failed without the fix, and the area's `runner/tests/masters.rs`.
