# repeated-row-corrects-nothing

State: fixed. Rank 1.

- **Found by:** a model tester.
- **How it showed:** The standby alone got a wrong row, and stopped. The right row was sent to the active copy again, got 200, and the period paid 0 for 4.
- **Cause:** A copy dropped each row that its last file had, so that a growing file isn't sent whole each time.
- **Fix:** Such a row counts as delivered anew after a start, and whenever the copies have been out of touch. See [the design](../meter-readings.md#rows-that-a-file-repeats).
- **Cost:** While a pair is apart, a growing file is sent again at up to a row a second, after the first 2,400. Beyond that a repeat waits its turn. Its periods are reopened, so statements read their rows.
- **Test:** `tests/bugs/payments/repeated-row-corrects-nothing.py`, and `a_repeated_row_corrects_the_other_copys` in `crates/agent/tests/payments.rs`.
