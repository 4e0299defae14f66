# small-converter-denies-power-flow

State: fixed. Rank 3.

- **Found by:** a model tester, on the fix of [second-converter-ignored](second-converter-ignored.md). No release has it.
- **How it showed:** An island with converters of 300 and 2 Mvar was said to have no power flow after a trip.
- **Cause:** Any converter that ran out of Q ended the power flow.
- **Fix:** It lets go of its bus, and gives what it can.
- **Cost:** One more power flow for each.
- **Test:** `tests/bugs/schedules/second-converter-ignored.py --small`, which failed before the fix.
