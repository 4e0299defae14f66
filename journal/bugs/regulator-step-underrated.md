# regulator-step-underrated

State: open. Rank 2.

- **Found by:** the model that wrote `docs/internals/regulators.md`, which admits it. Another searched for a case that shows it.
- **How it showed:** On 35 km of weak line, with a dead band barely a step wide, hunting taps took the held bus 0.0003 pu past its limit.
  With 15% less load they kept it, and with 5% more the area had no set.
- **Cause:** `circuit/steps.rs` widens a step for the shunts behind a regulator, but not for the losses there, nor for shunts in front.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** `tests/bugs/networks/regulator-step-underrated.py`, an expected failure.
