# miss-is-never-audited

State: fixed. Rank 3.

- **Found by:** a model that read the journal and the manual of 0.6.0.
- **How it showed:** `check` passes a summary whose `miss` has been edited to zero, though the room on the transmission grid rests on it.
- **Cause:** The verifier doesn't prove `miss` again.
- **Fix:** The quick check proves it again. Where that isn't used, or finds a larger bound, power flows try it at every witness and at the edges of the errors.
- **Not built:** A proof by the verifier. Its drift isn't the prover's bound, and the prover's can be the smaller in a street grid, so true summaries in archives would be refused. A power flow refuses no true figure.
- **Cost:** Those periods take 34 more power flows for each witness.
- **Left:** A figure a little under the true worst may pass the power flows. The part that is for a curve's knee isn't checked, since 0.6.0's summaries lack it.
- **Test:** `tests/bugs/certify/miss-is-never-audited.py`, which failed before.
