# gateway-restart-drops-undated-readings

State: fixed. Rank 1.

- **Found by:** a model tester, on `d048e761`.
- **How it showed:** A gateway read the meter while its area was still down, and was restarted. The statement had 1.9 MW for a true 1.9174.
- **Cause:** Readings from before an area has told the time were not saved.
- **Fix:** They are saved with their ages. The boot clock carries those on, and after a reboot the machine's clock does, unless it shows less time than the boot clock.
- **Cost:** A clock that is set forward across a reboot, before the area has ever answered, dates them too early.
- **Test:** `tests/bugs/gateway/gateway-restart-drops-undated-readings.py`.
