# generous-ring-refused

State: open. Rank 2.

- **Found by:** a model tester, in three small random areas.
- **How it showed:** An area with Q(U) and a weak ring is refused as too steep. With ratings that are 30% lower, it is certified.
- **Cause:** A ring is [compared](../comparison-in-rings.md#what-went-wrong) only if the losses at its ratings are modest, since the proof starts from those. Any other keeps the certificate, which can't prove steep curves behind a loop.
- **Fix:** None yet. The proof could start from lower ratings of its own, and keep them as limits. Until then, give a ring ratings that its voltage limits would let it reach.
- **A fix that was undone:** [One change](../curves-swing.md) made its script hold, but let other areas' rows miss their setpoints.
- **Test:** Its script in `tests/bugs` is an expected failure.
