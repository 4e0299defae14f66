# future-row-returns-after-a-gap

State: fixed. Rank 2.

- **Found by:** a model, by reading the fix of [future-row-believed-in-next-file](future-row-believed-in-next-file.md).
- **How it showed:** A row that was 10 minutes in the future was refused. The next file lacked that battery. A third repeated the row once its time had come, and it was believed.
- **Cause:** Only the refused rows of the file before were barred.
- **Fix:** Refused rows stay barred, whatever comes between, and even if the store leaves `devices.csv` meanwhile.
- **Cost:** A gauge that runs fast adds a row with each file, so only a store's last 64 are remembered. An older one that is sent again, within 2 hours after its date, is believed.
- **Test:** `a_row_that_came_in_the_future_stays_wrong_whatever_comes_between` in `crates/area/src/runner/tests/remembered.rs`, seen to fail without the fix.
