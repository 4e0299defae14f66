# enrol-replaces-held-reading

State: open. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** `hold` and then `enrol` replaced a reading of 3.4 MW with the application's older 2 MW.
- **Cause:** Any area that wasn't active was taken for one that wasn't running.
- **Fix:** The later of the two stands. For a revoked area the application still does, since whoever held its key may have written the
  reading.
- **Cost:** Log version 7.
- **Test:** `the_later_of_a_held_areas_reading_and_its_application_stands` in `crates/ledger/tests/rules/accounts.rs`. That was written
  after the fix, and not seen to fail. The tester's script fails on `7cef2689`, and holds now.
- **Reopened:** A revoked area's application replaces its later reading. `tests/bugs/payments/enrol-replaces-revoked-reading.py` shows it.
  We weighed two fixes, and built neither. Keeping the reading would keep a thief's figure, which enrolling again is there to replace.
  Refusing an older application would break the manual's steps after a revocation. The area's first reading after its release mends it.
