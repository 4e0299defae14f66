# nearest-safe-is-far

State: fixed. Rank 2.

- **Found by:** a model tester, on the real programs.
- **How it showed:** A fallback lay 0.05 Mvar outside a regulated substation's set. The area named an exchange 6.7 MVA away as the nearest safe one, and wrote outputs for it.
- **Cause:** The search stopped far short of the tap step's guard, and the outputs that `hold` borrows from a summary counted only if they made the fallback exactly.
- **Fix:** They count whenever the judge accepts them and they miss by less. Why the search stops short wasn't looked into.
- **Cost:** None: that summary was made already.
- **Test:** `tests/bugs/networks/nearest-safe-is-far.py`, seen to fail without the fix.
