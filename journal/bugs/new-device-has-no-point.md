# new-device-has-no-point

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A new solar plant's cap reached no master, and the other outputs stayed valid: 174%.
- **Cause:** Nothing compared the outputs with the points.
- **Fix:** If an area has device points, and outputs for a device with no row, its outputs are invalid, with `alarm` and `trouble`.
- **Cost:** A device that is commanded in another way needs a row with `used` 0.
- **Test:** `tests/bugs/gateway/new-device-has-no-point.py`, which the tester saw fail on `7cef2689`.
