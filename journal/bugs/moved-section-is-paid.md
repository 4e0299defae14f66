# moved-section-is-paid

State: fixed. Rank 2.

- **Found by:** a model, in [the work on 0.6.0](../leads-payments.md).
- **How it showed:** A tie moved a section after the gate, and its area was paid 71.04 for doing nothing.
- **Cause:** A statement compares the meter with the plan at the gate, which has the section on its old side.
- **Fix:** Each report of a switch adds a record to the scheduled periods whose share of the section it changes, and the statement adds that to the plan. Only commands that are new in this release do so, so no earlier statement changes.
- **Rejected:** Leaving such a period unpaid, since an area that held its setpoint through the switch has delivered.
- **Cost:** A new command and a new kind of record. The first fix [used a later period's figure](tie-there-and-back-shifts-plan.md).
- **Test:** `tests/bugs/payments/moved-section-is-paid.py`, also with `--halfway`.
