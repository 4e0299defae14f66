# hung-outputs-raise-no-alarm

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** The disk of `outputs` hung, and a forecast made its rows unsafe. After 60 s there was no alarm, and the API served
  them.
- **Cause:** A writing had no deadline.
- **Fix:** It counts as failed 2.25 s after rows must change, or else after 30 s. That raises the fault, gives a hold through the API and
  frees the reporter. The stores are booked with a spread over the old rows, the new and none.
- **Cost:** A disk that is only that slow raises the fault for a moment.
- **Test:** `a_write_that_hangs_counts_as_failed` in `crates/area/src/runner/tests/accounts.rs` failed without the fix.
