# gateway-link-loss-unseen

State: open. Rank 2.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** With no master connected, a later pass took 0.257 MWh from a battery that could hold 0.118.
- **Cause:** The gateway doesn't tell the area that its outputs reach nobody.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/gateway-link-loss-unseen.py`, an expected failure.
