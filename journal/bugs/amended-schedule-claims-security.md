# amended-schedule-claims-security

State: fixed. Rank 1.

- **Found by:** a model tester, on the first fix of [trickle-of-inputs-skips-cycle](trickle-of-inputs-skips-cycle.md).
- **How it showed:** An amended schedule called itself secure, though a trip would load a circuit to 121%.
- **Cause:** It kept the study of the solve, in which a late area had relieved that circuit.
- **Fix:** If any setpoint moves, every contingency counts as unchecked, and so as not secured. Its ending was already unproven. Its flows, voltages and costs are those without the power that it lists as unserved.
- **Cost:** An alarm, even where it is in fact secure.
- **Test:** `tests/bugs/cluster/amended-schedule-claims-security.py`, which fails on that first fix.
