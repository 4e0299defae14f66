# gateway-readings-cannot-be-corrected

State: fixed. Rank 2.

- **Found by:** a model tester.
- **How it showed:** A gateway's samples were in kW, or stuck. The period's right mean got 200, but the period stayed unpaid, or paid 42.62 for 70.98.
- **Cause:** A row replaced only the one with its date, and nobody can name a sample's nanoseconds. Only a lone wild one gave way to its neighbours.
- **Fix:** A period that is [sent whole](corrections-wipe-period-between.md) replaces its earlier rows whose dates have a fraction of a second. We didn't let any two rows replace what lies between: every correction ends with a current reading, which would wipe the right rows before it.
- **Cost:** None.
- **Test:** `rows_at_both_ends_of_a_period_replace_its_samples` in `crates/ledger/tests/rules/accounts/joins.rs`, and `tests/bugs/payments/gateway-readings-cannot-be-corrected.py`.
