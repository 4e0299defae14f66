# unsafe-band-stays-healthy

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** `/health` was 200 during the alarms `unsafe_band` and `twin`.
- **Cause:** Health had a list of its own.
- **Fix:** It takes the list that the registry is told. Only a generous enrolment is left out, which has its own metric.
- **Cost:** The gateway's `trouble` point comes on with them too.
- **Test:** `tests/bugs/reports/unsafe-band-stays-healthy.py`, which failed without the fix.
