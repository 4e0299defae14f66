# pp-store-gives-past-empty

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A controllable store with no `sn_mva` or bounds on P was certified to give 12 MWh while it held 1. One that planned to
  charge left its area with no summary.
- **Cause:** Both bounds on P became the plan, so the store could not idle, and its least energy was lowered to fit.
- **Fix:** An unstated bound reaches from the plan to 0. A store whose stated range leaves out 0 is refused by name.
  `pandapower/elements.rs` now classifies elements for the network reader and for `import`.
- **Cost:** A store that may never idle is refused.
- **Test:** `a_store_with_no_rating_stops_when_it_is_empty_or_full` in `crates/grid/tests/inputs/elements.rs`. Seen to fail without the fix.
