# gateway-readings-weighted-backwards

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Pulses of 40 MW·s were metered as 68.
- **Cause:** A value was dated by when it began, and counted for the time before that.
- **Fix:** The meter is sampled in each interval, and dated then.
- **Cost:** A steady meter is delivered in each interval too.
- **Test:** `tests/bugs/gateway/gateway-readings-weighted-backwards.py`, which the tester saw fail on `7cef2689`. Also
  `a_steady_meter_is_read_in_each_interval_until_its_link_is_lost`, which replaces a test that asserted the opposite.
