# unheld-island-called-secure

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [second-converter-ignored](second-converter-ignored.md). No release has it.
- **How it showed:** The only converter with a range of Q tripped, and the island was called secure.
- **Cause:** With no bus held, Newton's method found a power flow at no voltage.
- **Fix:** Such an island has no power flow unless some bus is still held.
- **Cost:** None.
- **Test:** `tests/bugs/schedules/second-converter-ignored.py --unheld`, which failed before the fix.
