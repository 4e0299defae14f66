# generous-ring-refused

State: open. Rank 2.

- **Found by:** a model tester, in three small random areas.
- **How it showed:** An area with Q(U) and a weak ring is refused as too steep. With ratings that are 30% lower, it is certified.
- **Cause:** A ring is [compared](../comparison-in-rings.md#what-went-wrong) only if the losses at its ratings are modest, since the proof starts from those. Any other keeps the certificate, which can't prove steep curves behind a loop.
- **Fix:** In part. Where the certificate finds the curves too steep, the ring is compared after all, [under lower ratings](../comparison-in-rings.md#lower-ratings) that the proof keeps as limits. That serves unrated rings too.
  **What is left:** of 15 random rings that were too steep, 12 are now certified. The other three are if every rating is at most 0.4 MVA, or 0.9 for two. Presumably the losses that the rule allows are still too much for their rounds to start from.
  A second try with lower ratings again would need the evidence to say which were used. That wasn't tried.
- **Cost:** Each such proof first fails by the certificate. A lower rating may cut the set. 0.6.0's `check` refuses such a summary.
- **Test:** `tests/bugs/certify/generous-ring-refused.py`, which failed without the fix. `generous-ring-refused-unrated.py` is an expected failure.
