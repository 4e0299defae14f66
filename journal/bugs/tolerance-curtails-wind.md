# tolerance-curtails-wind

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of [curves-alone-refuse-area](curves-alone-refuse-area.md). 0.6.0 refuses such an area.
- **How it showed:** A wind farm with Q(U) and no free Q declared a tolerance of 0.66 MVA. It was asked for its planned P, and 0.05 Mvar over its plan. Its rows missed P by 0.37 MW at the middle of the band, and curtailed a third of the wind.
- **Cause, from reading:** The search for the cheapest outputs accepts only those that meet both P and Q. No device can move Q, so it gives up, and the proof's blend stands with its nudge, which is largely in P.
- **Fix:** [The change that caused it](../curves-swing.md) was undone, so such an area is refused again.
- **Test:** `a_disk_that_hangs_raises_a_fault_and_spoils_no_later_outputs` fails with that change. [The tester's script](../alternatives/tolerance-curtails-wind.py.txt) needs it.
