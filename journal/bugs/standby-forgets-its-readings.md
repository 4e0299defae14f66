# standby-forgets-its-readings

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Readings that only the standby had got were gone after a handover. After the first fix, two copies' parts of a period
  still weren't joined after a cut of over 30 minutes.
- **Cause:** A shipment with an older `meter.csv` dropped every later row, and a standby sent none. Nobody kept all the rows of a closed
  period.
- **Fix:** Only rows that are dated in the future are dropped. A waiting copy sends its rows every 30 s with `AddReadings`. The archive
  keeps every row, and a statement joins those of a reopened period ([the design](../meter-readings.md)).
- **Cost:** Two calls every 30 s from each standby. The archive holds each reading, and a statement reads those around a reopened period.
- **Test:** `the_parts_of_a_closed_period_are_joined` in `crates/ledger/tests/rules/accounts/joins.rs`, which failed without the fix. So did
  `tests/bugs/payments/standby-forgets-its-readings.py`.
