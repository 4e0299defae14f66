# withheld-outputs-booked-as-followed

State: fixed. Rank 1.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** A new device had no point, so the gateway showed every output as invalid. The area then passed a schedule that took 0.257 MWh from a battery that had idled at 0.02.
- **Cause:** The gateway told the area only whether a master was connected.
- **Fix:** A master counts only while the gateway passes the outputs on. It doesn't for a missing point, a switch that the area has yet to take, or a copy whose answers it doesn't follow.
- **Cost:** Stores offer less after such a time, until they are read.
- **Test:** `tests/bugs/gateway/withheld-outputs-booked-as-followed.py`, which failed without the fix.
