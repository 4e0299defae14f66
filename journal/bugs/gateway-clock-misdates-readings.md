# gateway-clock-misdates-readings

State: fixed. Rank 1.

- **Found by:** a model tester, after the points left the files. No release has it.
- **How it showed:** A machine booted with its clock an hour slow. New readings went into an old period, which paid 51 for 71.
- **Cause:** The gateway dated its samples by that clock until the area answered.
- **Fix:** Such samples keep only their age, and are dated once the area has told the time.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/gateway-clock-misdates-readings.py`, which failed without the fix.
