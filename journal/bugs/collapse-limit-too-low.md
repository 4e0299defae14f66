# collapse-limit-too-low

State: open. Rank 3.

- **Found by:** its developer (a model), who put it at [up to 20%](../contingencies.md).
- **How it showed:** Over two weak lines, a schedule sends 107 MW of cheap power, though 121 MW still leave a power flow after either trips.
- **Cause:** The limit that guards against a collapse stops short of where the power flow ends. We have not traced it further.
- **Fix:** None. Bisecting for that point is untried.
- **Cost:** None. The schedule is secure, but dearer than it need be.
- **Test:** `tests/bugs/schedules/collapse-limit-too-low.py`, an expected failure.
