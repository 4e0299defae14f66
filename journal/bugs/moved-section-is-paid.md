# moved-section-is-paid

State: open. Rank 2.

- **Found by:** a model, in [the work on 0.6.0](../leads-payments.md).
- **How it showed:** A tie moved a section after the gate, and its area was paid 71.04 for doing nothing.
- **Cause:** A statement compares the meter with the plan at the gate, which has the section on its old side.
- **Tried:** None yet. The manual states the rule. Such periods could be marked, or the section's plan taken out.
- **Test:** `tests/bugs/payments/moved-section-is-paid.py`, an expected failure.
