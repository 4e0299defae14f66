# export-limit-refuses-curve-plant

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A flexible park on a cos φ(P) curve, in an area that may export 1 MW, got no summary.
- **Cause:** Plants were held below a knee only for voltages and currents.
- **Fix:** They are for the limits on the exchange too, in P and in Q. The room for the others now counts what a solar error does to the curve. Which stretch is offered is a free choice, so a stored proof is checked with its own.
- **Cost:** As for a line's rating, the choice takes the stores to be idle. An area whose battery could have absorbed the surplus is offered the lower stretch.
- **Test:** Its script, which failed without the fix. Nothing tests a limit on Q, or the further room.
