# band-ends-move-charge

State: fixed. Rank 2.

- **Found by:** a model developer, reading the fix of `outputs-only-safe-mid-band`.
- **How it showed:** Where a store is told to give more at one end of the band than at the other, its charge was carried forward as if the voltage stayed in the middle. On strained sample areas that was up to 0.7% of its range in a period.
- **Cause:** The area is not told the interface's voltage.
- **Fix:** It first looks for outputs in which only plants and reactive power follow the voltage. Otherwise it books how much less and more each store may hold, over both ends and the plain columns. Summaries, verifications and outputs keep that much room at the store's limits, until a reading clears it.
- **Cost:** Such a store offers less until it is read, and a charger that is never read offers less and less. A proof's private part is version 2, to hold the spreads. Version 1 is still read.
- **Test:** `a_store_that_follows_the_voltage_stays_in_range_wherever_that_stands` in `crates/area/src/runner/tests/band.rs`, seen to fail with the fix taken out. A seeded run in `random.rs` lets the voltage wander.
