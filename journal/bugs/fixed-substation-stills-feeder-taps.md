# fixed-substation-stills-feeder-taps

State: open. Rank 2.

- **Found by:** a model tester, by reading 0.4.0. A model developer then showed it.
- **How it showed:** On a feeder with no substation, `regulated_substation = false` took a distribution transformer with `autoTap` out of the regulators, with no warning. No outputs were replayed.
- **Cause:** `first_transformers` takes every transformer that only lines separate from the interface for the substation's.
- **Fix:** None was tried, for lack of time. It changes what a file means, so stored proofs need a new `Meaning`.
- **Cost:** None.
- **Test:** `tests/bugs/networks/fixed-substation-stills-feeder-taps.py`, an expected failure.
