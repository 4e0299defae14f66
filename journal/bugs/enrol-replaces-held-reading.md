# enrol-replaces-held-reading

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** `hold` and then `enrol` replaced a reading of 3.4 MW with the application's older 2 MW.
- **Cause:** Any area that wasn't active was taken for one that wasn't running.
- **Fix:** The later of the two stands. A revoked area was excepted at first, since a thief may have written its reading. Now that reading counts from when it reached the registry, so an application from after the theft always replaces it.
- **Cost:** Log version 7.
- **Test:** `the_later_of_a_held_areas_reading_and_its_application_stands` in `crates/ledger/tests/rules/accounts.rs`. That was written
  after the fix, and not seen to fail. The tester's script fails on `7cef2689`, and holds now. So does `tests/bugs/payments/enrol-replaces-revoked-reading.py`, which failed while the exception stood.
