# feasible-plan-left-out

State: open. Rank 2.

- **Found by:** a model tester, with a generator that it wrote from the manual alone.
- **How it showed:** In three of 380 areas, all with wind farms, the day's feasible plan is no series of the set. `dispatch` refuses one by 0.43 MVA. 0.3.0 does the same.
- **Cause:** Not traced. That area's one large battery starts at 3% of its charge. We suspect the baseline, which moves such a store away from its limit whatever its plan.
- **Fix:** None yet.
- **Cost:** None.
- **Test:** None.
