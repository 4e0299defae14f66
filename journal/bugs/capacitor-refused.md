# capacitor-refused

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An area whose inverter can cancel a capacitor got "the central dispatch leaves no room".
- **Cause:** The tracer judges one dispatch's currents at the band's low end. A capacitor's current can change across the band by much of a small rating, so the centre's slack was wrong.
- **Fix:** With a band and a shunt, every centre is measured by power flows at both ends. One that the prover refuses gives way to another.
- **Cost:** Two power flows for each centre of such an area.
- **Test:** `an_inverter_may_cancel_a_capacitor_that_its_line_could_not_carry` in `crates/summariser/tests/summaries/feasible.rs`, seen to fail without the fix.
