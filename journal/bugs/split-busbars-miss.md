# split-busbars-miss

State: open. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With two busbars at 1.0 and 1.04 pu, each on the dispatch for its own voltage, the exchange missed by 225 kVA.
- **Cause:** The proof has one voltage, and a witness may split the exchange between the sections differently at each end of the band.
- **Fix:** None. Each section's own exchange would have to be the same across the band, which the tracer and the proof can't state. Refusing
  split busbars would refuse ordinary grids, such as SimBench's urban ones.
- **Cost:** None.
- **Test:** `tests/bugs/sets/split-busbars-miss.py` shows it.
