# first-release-rounding-refused

State: open. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** `check` refuses two of about 1,200 summaries that 0.1.0 made of random areas. So does `0e0760a`.
- **Cause:** Rounding. In one, a witness needs a further pull of 0.0001, which we put down to the allowances at a current limit. In the other, the fresh corner is 0.24 VA from
  the stored one and its radius only 0.03 VA less, and the facets have no more to spare.
- **Fix:** None. Both orders of a mesh were tried. The fresh edges were already tighter than the stored ones wherever we looked, so sharper gains should not help. It would take
  a prover in `f64`, or 0.1.0's own 5,000 lines. Slack would pass both, but then `check` would pass what it has not proved.
- **Cost:** 0.1.0's own `check` proves them.
- **Test:** `tests/bugs/sets/first-release-proofs-refused.py --rounding`, an expected failure.
