# doubt-pays-held-energy-again

State: fixed. Rank 2.

- **Found by:** a model tester, on `eaa80820`. It is a hole in the fix of [held-energy-is-paid-every-cycle](held-energy-is-paid-every-cycle.md).
- **How it showed:** An order kept 0.125 MWh in a battery. The area's machine rebooted with its `state`, and a gate passed before the next reading. The area was paid 125, in place of 62.50.
- **Cause:** Doubt about a charge narrows the battery's limits. `Store::new` clamps what it would hold unasked to those narrowed limits, and the area booked the clamped difference. So a passing doubt erased the count of held energy for good.
- **Fix:** What the clamp hides from the plan stays in the count, up to the size of the doubt, either way. Plans, days and their digests are as they were.
- **Cost:** If a reading leaves less in a battery than the count says, up to the doubt's size stays counted until the doubt ends.
- **Test:** `tests/bugs/payments/doubt-pays-held-energy-again.py`, which fails on `eaa80820`.
