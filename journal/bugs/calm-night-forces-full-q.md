# calm-night-forces-full-q

State: fixed. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** With 13 kW of wind and 16 Mvar of Q on offer, a period's set was a speck 8 Mvar from the plan. Eleven periods of that day left out over 8 MVA.
- **Cause:** Losses bend such a region into a crescent. Its facets cut it down to one tip, and a thin set then shrank towards a centre at the other.
- **Fix:** The walls of the convex hull are tried too, dents are left out, and a thin set shrinks towards the plan. [The journal](../crescents.md) has each step's gain.
- **Cost:** A slender period takes up to three more proofs. Its area still varies: see that entry.
- **Test:** `a_calm_night_asks_no_plant_for_reactive_power` in `crates/summariser/tests/summaries/thin.rs`.
