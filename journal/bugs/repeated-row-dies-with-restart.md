# repeated-row-dies-with-restart

State: open. Rank 1.

- **Found by:** a model tester, trying the fix of `repeated-row-dies-with-standby`.
- **How it showed:** The standby alone got a wrong mean, and the right row was sent to the active copy again. Both copies died a second later, and only the active one came back. The period was paid 0 in place of 4.
- **Cause:** While a pair is in step, that a row was repeated is only in memory until it leaves the file.
- **Fix:** Not tried, for lack of time. The repeats' times must be saved before the 200, without rewriting every hour of a growing file.
- **Cost:** None yet.
- **Test:** `tests/bugs/payments/repeated-row-dies-with-standby.py --restart`, an expected failure.
