# tolerance-curtails-wind

State: open. Rank 2.

- **Found by:** a model tester, on the fix of [curves-alone-refuse-area](curves-alone-refuse-area.md). 0.6.0 refuses such an area.
- **How it showed:** A wind farm with Q(U) and no free Q declared a tolerance of 0.66 MVA. It was asked for its planned P, and 0.05 Mvar over its plan. Its rows missed P by 0.37 MW at the middle of the band, and curtailed a third of the wind.
- **Cause, from reading:** The search for the cheapest outputs accepts only those that meet both P and Q. No device can move Q, so it gives up, and the proof's blend stands with its nudge, which is largely in P.
- **Fix:** None was tried. It should take the nearest outputs. The fix that caused it stays, since the miss is within the declared tolerance, and the area had no summary before.
- **Test:** `tests/bugs/outputs/tolerance-curtails-wind.py`, an expected failure.
