# aged-charge-file-idles-running-battery

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** `charge.csv` aged in a passed period. The outputs were withdrawn, and the line was at 140%.
- **Cause:** An aged file counted as no reading, for running orders too.
- **Fix:** A period that has a schedule goes on from those readings for their 2 hours. So it does after a row that is missing, blank, repeated
  or in the future, unless that battery was already idle for it. New summaries and passes still count on no such battery.
- **Cost:** None known.
- **Test:** `a_passed_period_keeps_its_batteries_when_their_file_ages` in `crates/area/src/runner/tests/accounts.rs` failed without the
  fix.
  So did `a_passed_period_keeps_a_battery_whose_next_row_is_bad`.
