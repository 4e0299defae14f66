# upgrade-forgives-charger

State: fixed. Rank 2.

- **Found by:** a model, by reading the code.
- **How it showed:** The record of 0.1.0 had a charger that is never read 0.2 MWh behind its plan. After the upgrade it counted as on plan, and had its whole leeway again.
- **Cause:** 0.1.0 took such a charger to be on plan in every cycle. The upgrade cancelled the stored periods on purpose, as that of 0.2.0 does, so that the saved summary would still fit.
- **Fix:** The stored periods count. 0.1.0 kept only the last 2 hours, so what came before is not stored anywhere, and neither is what 0.2.0 has cancelled. Taking such a charger's state as unknown was considered and dropped: one with no gauge would never be offered again.
- **Cost:** The first summary after the upgrade may offer less, and a schedule on the old one may fail, if the charger is already at the end of its leeway. A lag from over 2 hours before the upgrade needs a reading, as the changelog says.
- **Test:** `a_chargers_lag_in_the_first_releases_record_counts` in `crates/area/src/station/tests/remembered.rs`, seen to fail without the fix.
