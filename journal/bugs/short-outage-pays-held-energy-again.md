# short-outage-pays-held-energy-again

State: fixed. Rank 2.

- **Found by:** a model tester, on `d048e761`.
- **How it showed:** An order kept 0.125 MWh in a battery, which was then listed as out for half a minute. The area was paid 125, in place of 62.50.
- **Cause:** A day without the battery put its count back to that of the period before, and its return changed no gain, so nothing counted again.
- **Fix:** The count of a battery that is off [moves only by what it gains](withdrawn-outputs-count-as-held.md).
- **What is left:** [A wrong reading of an empty battery](wrong-reading-pays-held-energy-again.md) that stands at a gate still ends the count.
- **Test:** `tests/bugs/payments/short-outage-pays-held-energy-again.py`, which fails on `d048e761`.
