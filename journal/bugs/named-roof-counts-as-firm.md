# named-roof-counts-as-firm

State: fixed. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** A fixed PV plant whose profile was `Waterside_roof` got no solar error, and a line reached 116%.
- **Cause:** The fix of `fixed-solar-has-no-error` took any name that starts as a fuel's does to be firm, even beside the type `PV`.
- **Fix:** The name's first word must be a fuel's, and neither name may speak of sun or wind.
- **Cost:** A name such as `Hydroplant` now needs `firm` in `devices.csv`, or it takes room on the network.
- **Test:** `fixed_generation_may_fall_short_unless_it_is_known_to_be_firm` in `crates/grid/tests/inputs/elements.rs`. Its new cases were not run without the fix.
