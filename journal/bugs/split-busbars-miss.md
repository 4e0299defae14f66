# split-busbars-miss

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With two busbars at 1.0 and 1.04 pu, each on the dispatch for its own voltage, the exchange missed by 225 kVA.
- **Cause:** The proof had one voltage. A witness may split the exchange between the busbars differently at each end of the band.
- **Fix:** The proof gives each busbar's own swing, the facets hold with each at its worse end, and `dispatch` takes a voltage for each ([the argument](../../docs/internals/substations.md#split-busbars)).
  Joining two dispatches for single voltages can't be made exact: a busbar with only loads swings, and the other must know by how much.
- **Cost:** SimBench's three split urban grids keep 99.9% of their day's area or more. In the one with no stores, the thin sets at night declare a tolerance of 0.8 to 2.4 kVA, where they
  had none, and some are shorter. Older summaries of split areas are likely to get `check`'s warning.
- **Test:** `crates/certificate/tests/split.rs` and `crates/summariser/tests/summaries/split_busbars.rs`. The script now asks for one dispatch at both voltages, and judges the limits too. As it was written it still shows a miss.
  The Rust tests failed with the busbars' swings, a corner's worse ends or the mesh's wider disc taken out. No sample of the exchange fails without the dip's widening, since a busbar's no-load current and its gains have room from zero of their own.
  So `crates/certificate/src/physics/tests/split.rs` holds a vertex's deviation itself against Newton's method, with one busbar half way and another at an end. It was seen to fail without the widening.
