# repeated-row-dies-with-restart

State: fixed. Rank 1.

- **Found by:** a model tester, trying the fix of `repeated-row-dies-with-standby`.
- **How it showed:** The standby alone got a wrong mean, and the right row was sent to the active copy again. Both copies died a second later, and only the active one came back. The period was paid 0 in place of 4.
- **Cause:** While a pair is in step, that a row was repeated was only in memory until it left the file.
- **Fix:** The last delivery's repeats and its time are saved in one more file, `state/meter/repeats`, before the 200. The next run sends them with that time, so they undo no later correction.
- **Cost:** One more synced file for each delivery that repeats a row. After a start they wait for the next delivery, or for a minute or so, and [longer if they are many](restart-sends-growing-file-twice.md).
- **Test:** `tests/bugs/payments/repeated-row-dies-with-standby.py --restart`, which failed without the fix, and `a_repeated_row_outlasts_power_cuts_unless_it_is_corrected_since`.
