# gateway-link-loss-unseen

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** With no master connected, a later pass took 0.257 MWh from a battery that could hold 0.118.
- **Cause:** The gateway doesn't tell the area that its outputs reach nobody.
- **Fix:** Each look says whether a master is linked, and when one was last heard. Time in which no gateway has one is a gap in the stores' account. A silent gateway and STOPDT count too.
- **Cost:** Stores offer less until they are read. It counts only once the gateway or the area has seen a master since it started, since a plant may follow the files instead.
- **Test:** `tests/bugs/gateway/gateway-link-loss-unseen.py`, which failed without the fix.
