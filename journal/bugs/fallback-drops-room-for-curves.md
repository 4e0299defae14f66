# fallback-drops-room-for-curves

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [curves-alone-refuse-area](curves-alone-refuse-area.md).
- **How it showed:** An area declared the swing of a Q(U) curve as its tolerance, and was then held. Its line was scheduled at 99.4%, and carries 103.3% at the top of the area's band. The schedule had no alarm, and only the area warned that it may miss by more than the grid keeps room for. On its summary, the line was scheduled at 89.5%.
- **Cause:** The room for an area on fallback is its declared drift, which had only the stated errors and the chargers' swing.
- **Fix:** The drift also has the first period's tolerance of the last summary that it made.
- **What remains:** An area that has never made a summary declares no drift.
- **Test:** None now. [Its script](../alternatives/fallback-drops-room-for-curves.py.txt) failed without the fix and held with it, but needs the large tolerances that [were undone](../curves-swing.md).
