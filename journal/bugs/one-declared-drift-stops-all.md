# one-declared-drift-stops-all

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** An area that was enrolled for 20 MW declared a `drift_mva` of 1e300. No schedule could be published after that, even once the area was revoked.
- **Cause:** The ledger asked only for 0 or more, and the gate froze the figure. The scheduler turned it into room, and its findings then held a number that can't be read back.
- **Fix:** The gate freezes, and the status shows, no more than the diagonal of the area's limits: a setpoint and an exchange that are both within them can't be further apart. The figure is cut when it is read, so one that 0.6.0 stored is cut too. Refusing the declaration would have lost its reading.
- **Cost:** A new command for closing a gate, in log version 9.
- **Test:** `tests/bugs/schedules/one-declared-drift-stops-all.py`, and the transcript `declared_drifts`.
