# stale-outputs-pass-for-valid

State: fixed. Rank 1.

- **Found by:** not recorded. It was first listed with its fix, in `2c410023`.
- **How it showed:** A dead area left its outputs in place, and a control room took them for valid.
- **Cause:** It had only CSV files, with no quality flags.
- **Fix:** The [gateway](../../docs/gateway.md) marks the setpoints of an area that doesn't answer as invalid, and follows only the active copy.
- **Cost:** Another process. A plant that reads the files must still watch `/health`.
- **Test:** `tests/bugs/gateway/one-period.py` and `takeover.py`.
