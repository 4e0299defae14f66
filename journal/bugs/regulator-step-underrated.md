# regulator-step-underrated

State: fixed. Rank 2.

- **Found by:** the model that wrote `docs/internals/regulators.md`, which admits it. Another searched for a case that shows it.
- **How it showed:** On 35 km of weak line, with a dead band barely a step wide, hunting taps took the held bus 0.0003 pu past its limit.
  With 15% less load they kept it, and with 5% more the area had no set.
- **Cause:** `circuit/steps.rs` widened a step for the shunts behind a regulator, but not for the losses there, nor for shunts in front.
- **Fix:** [Both now count](../../docs/internals/regulators.md#steps), as of the day's greatest powers. That area is refused, and gets a safe set once its bus has 0.008 pu to spare. It is still a cautious estimate of the first order.
- **Cost:** A band that is barely a step wide may grow by 0.0005 pu or more, with its tolerance. A stiff network's stays as it was, since the old formula had a little to spare.
- **Test:** `tests/bugs/networks/regulator-step-underrated.py`. No case shows the shunts in front by themselves.
