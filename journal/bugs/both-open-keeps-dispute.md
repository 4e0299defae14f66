# both-open-keeps-dispute

State: fixed. Rank 3.

- **Found by:** a model tester, on `b3e9b090`. It came with [disputes by points](../latest-good-state.md#ties).
- **How it showed:** Both breakers of a tie were closed, so it was disputed. A fault tripped both, and both areas held until someone reported.
- **Cause:** In `claim`, each side reports the other as the feeder, with nearly the same date. That is a new dispute with no objector, which a point that is off never settles.
- **Fix:** A point's opening is reported only while the registry still has that dispute, and a report is made on the tie's revision. So the second of two is dropped. The side that is then named as the feeder holds, as after any trip.
- **Rejected:** The side that isn't the feeder could report again when the two reports cross. But crossed rows of `ties.csv` look the same, and an open breaker doesn't show that the neighbour's is closed, so that could end a true dispute.
- **Test:** `tests/bugs/gateway/both-open-keeps-dispute.py`.
