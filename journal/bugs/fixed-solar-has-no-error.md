# fixed-solar-has-no-error

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A line reached 116% when a rooftop plant that is not controllable fell short by the stated error.
- **Cause:** Only flexible solar and wind plants had a shortfall.
- **Fix:** All fixed generation has one, in any file, unless it is known to be firm: by an `sgen`'s type or profile, or by `firm` in
  `devices.csv`. Going by the type `PV` alone would miss pandapower's default type, negative loads and MATPOWER's further generators.
- **Cost:** Fixed generation of unstated kind takes room on the network until it is marked firm.
- **Test:** `fixed_generation_may_fall_short_unless_it_is_known_to_be_firm` in `crates/grid/tests/inputs/elements.rs`. Seen to fail without
  the fix.
