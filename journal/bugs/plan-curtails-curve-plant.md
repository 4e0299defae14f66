# plan-curtails-curve-plant

State: open. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** An area was asked for its own plan, which was safe. A park with a Q(U) curve was told 3.59 MW of its 3.92, and a battery made that up.
- **Cause:** P is cut to leave the inverter room for the curve's greatest Q, even in the dead band. The plan is of the uncut plant.
- **Tried:** None yet.
- **Test:** `tests/bugs/certify/plan-curtails-curve-plant.py`, an expected failure.
