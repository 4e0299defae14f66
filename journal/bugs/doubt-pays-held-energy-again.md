# doubt-pays-held-energy-again

State: open. Rank 2.

- **Found by:** a model tester, on `eaa80820`. It is a hole in the fix of [held-energy-is-paid-every-cycle](held-energy-is-paid-every-cycle.md).
- **How it showed:** An order kept 0.125 MWh in a battery. The area's machine rebooted with its `state`, and a gate passed before the next reading. The area was paid 125, in place of 62.50.
- **Cause:** Doubt about a charge narrows the battery's limits. `Store::new` clamps what it would hold unasked to those narrowed limits, and the area books the clamped difference. So a passing doubt erases the count of held energy for good.
- **Test:** `tests/bugs/payments/doubt-pays-held-energy-again.py`, an expected failure.
