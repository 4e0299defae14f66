# label-hides-open-breaker

State: fixed. Rank 1.

- **Found by:** a model tester, on [the new rule for spare columns](../spare-columns.md). No release has it.
- **How it showed:** A column `breaker` that was 0 for one battery passed, and a line carried 124%.
- **Cause:** The labels had gained the equipment's nouns, whose columns hold either a name or a state.
- **Fix:** Such a name passes alone only if each cell has a number, and they aren't all 0 or 1.
- **Cost:** A `plant` that holds names needs `plant_name`.
- **Test:** `tests/bugs/inputs/label-hides-open-breaker.py`, also with `--plant`.
