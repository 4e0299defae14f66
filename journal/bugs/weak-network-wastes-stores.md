# weak-network-wastes-stores

State: open. Rank 3.

- **Found by:** the project's own benchmarks.
- **How it showed:** Strained areas keep [5 to 71%](../../docs/figures/storage.md) of what trading with their stores saves, where the aim is 70%. Part of that is out of anyone's reach. But a001 of
  `generate --areas 1 --seed 1 --mix weak-feeders --buses 100` keeps 1% on the `two-peaks` day, and 1.5% of what one AC optimisation of that day achieves.
- **Cause:** On the areas that were traced, a pole is in every cell, so it needs room for the rise in voltage along its edge to every corner of the boundary. The proof pulls it far in, and it curtails plants. a001 was not traced.
- **Fix:** None. [Eight other ways to place the poles](../weak-poles.md) and [their pace](../storage-pace.md) were measured before, and the best were kept. What is left is cells of their own for the poles.
  That is a new argument in the checker and a new evidence format, and was not tried.
- **Cost:** None. The set is safe.
- **Test:** `tests/bugs/certify/weak-network-wastes-stores.py`, an expected failure.
