# retirement-drops-last-readings

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An area that was retired after its last period was never paid for it. After the first fix, one that was retired in
  mid-period still couldn't send the rest.
- **Cause:** Unfinished means were filed only for frozen areas, and a retired area could make no call.
- **Fix:** Each cycle's end files them for every area. A retired area may call `AddReadings` for its last periods, unless it was revoked or
  has been sold. It does so before it exits, and at any later start.
- **Cost:** Log version 7. A retired area's key can change its own readings for six weeks, unless it is revoked.
- **Test:** `a_retired_area_may_send_its_last_readings_unless_it_was_revoked` in `crates/ledger/tests/rules/accounts/joins.rs`, which failed
  without the fix. So did `retirement-drops-last-readings.py` and `retirement-in-mid-period.py` in `tests/bugs/payments`.

With numbered documents it came back as a race: a retired area could be turned away before it had looked in its folder. It now looks before it sends its last rows.
