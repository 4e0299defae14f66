# lossy-old-summary-refused

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A sound summary of 0.3.0, for a very lossy feeder with a limit on its exchange, was refused.
- **Cause:** The verifier bounds the drift with gains over whole stars, but blamed no edge when that failed, so it halved none.
- **Fix:** It halves the edges at the witness that drifts most. Where a curve has knees it halves the band, as before.
- **Cost:** A false claim takes longer to refuse.
- **Test:** Its script, which failed without the fix. The test of the tolerance has the same form, and is unchanged: no summary is known that it refuses wrongly.
