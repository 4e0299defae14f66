# weak-network-wastes-stores

State: open. Rank 3.

- **Found by:** the project's own benchmarks.
- **How it showed:** Strained areas keep [a third to a half](../../docs/figures/storage.md) of what an AC optimum saves with their stores, where the aim is 70%. a001 of
  `generate --areas 1 --seed 1 --mix weak-feeders --buses 100` keeps under 1% of the trader's.
- **Cause:** A pole is in every cell, so it needs room for the rise in voltage along its edge to every corner of the boundary. The proof pulls it far in, and it curtails plants.
  On a001 no tube holds until every witness is pulled in by a quarter or more.
- **Fix:** Part of one. [Finer inner rings](../strained-rings.md) took three areas from 3%, 14% and 18% to 39%, 38% and 32%. They do nothing for a001. What is left is cells of their own for the poles,
  and a tube for each sector. Both are new arguments in the checker.
- **Second attempt:** [A sharper test of each cell, and pulling only the witnesses that break the tube](../cautious-sets.md#the-stores-value), made a001's sets half as large again. It still keeps only 1 to 2%.
  Margins at the boundary or the poles didn't lift that. One AC optimum of its day saves 0.58 of what the trader does, so the test's 0.7 may be out of any set's reach.
- **Cost:** None. The set is safe.
- **Test:** `tests/bugs/certify/weak-network-wastes-stores.py`, an expected failure.
