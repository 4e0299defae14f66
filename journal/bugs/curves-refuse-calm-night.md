# curves-refuse-calm-night

State: open. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** An area of 2,351 buses with 161 rooftops on the Q(U) curve was refused as too rigid on a night with no wind.
- **Cause:** Not isolated. Its hub swings by 0.9 kVA, yet no set round it is proved even with a nudge of 43 kVA. Without the curves it is certified, so the gaps at their knees are the likely cause.
- **Fix:** None yet. It needs a proof that has no gaps.
- **Tried:** A hub at the plan, and the walls of the hull. Neither changed it.
- **Test:** None in the project: smaller cuts of that network don't show it.
