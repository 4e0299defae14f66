# knee-spoils-recorded-flow

State: fixed. Rank 2.

- **Found by:** a model developer, in one of 80 random areas with Q(U). 0.6.0 has it too.
- **How it showed:** `check` refused a fresh summary, saying that its witnesses no longer had the power flows on record. One was off by 0.7 kvar, where it claimed 0.13.
- **Cause:** The comparison's own power flow stopped once two steps gave the same exchange. Both were in the curve's dead band, and the second took the voltage past the knee. No bound rests on that flow, so the set was safe.
- **Fix:** It stops only if the curves also give the same Q at the new voltages. The lines that guides stand for are as they were.
- **Cost:** None. A summary that was stored with such a flow still fails `check`.
- **Test:** `tests/bugs/certify/knee-spoils-recorded-flow.py`, which failed without the fix.
