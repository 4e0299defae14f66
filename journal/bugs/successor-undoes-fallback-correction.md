# successor-undoes-fallback-correction

State: fixed. Rank 1.

- **Found by:** a model tester.
- **How it showed:** A reading of 1.9 MW was corrected to 0.9 while the standby was down. After its takeover, or a rollback of the active copy's disk, the schedule held the area at 1.9 MW.
- **Cause:** The fallback took any declaration with the same date. Only the accounts looked at when a row was accepted.
- **Fix:** The fallback has the figure of the row that stands for its date. So a correction that only a standby gets now mends the fallback too.
- **Cost:** None.
- **Test:** `a_copy_that_missed_a_correction_leaves_the_fallback_corrected` in `crates/ledger/tests/rules/accounts/joins.rs`, and `tests/bugs/payments/successor-undoes-fallback-correction.py`.
