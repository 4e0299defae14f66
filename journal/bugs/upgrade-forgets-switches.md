# upgrade-forgets-switches

State: fixed. Rank 2.

- **Found by:** a model tester, on `33974ee`.
- **How it showed:** A tie was switched there and back under `0e0760a`. After the upgrade the area declared its last reading again, and the
  section moved.
- **Cause:** Log version 4 kept only a tie's last switch, so the reading was placed under the wrong feeder.
- **Fix:** A whole reading that an older log's base and sections add up to, with the same date, is a repeat.
- **Cost:** None. Only the first ten sections are tried.
- **Test:** `a_reading_from_before_an_old_logs_switches_is_declared_again_to_no_effect` in `crates/ledger/tests/rules/old_log.rs`, seen to fail without the fix.
