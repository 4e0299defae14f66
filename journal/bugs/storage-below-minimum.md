# storage-below-minimum

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A store that began below `min_e_mwh` ended 1.5 MWh short of its end charge.
- **Cause:** Its charge was raised to the least.
- **Fix:** It keeps its true charge, and gives nothing more until it is above the least. A live reading may
  be below the least too.
- **Cost:** None.
- **Test:** `a_store_below_its_least_energy_gains_none_and_gives_none` in `crates/grid/tests/inputs/elements.rs`. Seen to fail without the
  fix.
