# ended-forecast-stays-healthy

State: open. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** When the schedulers' forecast runs out, `/health` fails only after the gate.
- **Cause:** The reader makes that a notice, and no fault.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** `tests/bugs/reports/ended-forecast-stays-healthy.py`, an expected failure.
