# explain-denies-binding-line

State: fixed. Rank 2.

- **Found by:** a model tester, with a script on the released program.
- **How it showed:** A line alone moved an area by 10 MW, and `explain` said "No rating calls for it".
- **Cause:** Its what-if gave most of a change to plants that stood at 0 MW and couldn't go down.
- **Fix:** It asks the one function that says who takes up a miss, in which plants keep their limits.
- **Cost:** None.
- **Test:** `tests/bugs/reports/explain-denies-binding-line.py`.
