# no-reactive-set-is-a-point

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A battery of 10 MW with no reactive control offered 0.002 MW.
- **Cause:** Probes are placed by area, so they missed the ends of a thin set. Facets were charged by depth, so giving up its whole width was cheaper than a facet at its end. A stump then passed as wide enough.
- **Fix:** Both ends of a thin set are traced, a sliver's cuts count as shares of its extent, and a stump is no answer. On the interface's bus it offers 19.99 of 20 MW. Behind a transformer it offers 1.13 MW, since its region bends and a convex set may miss by only 1 kVA.
- **Cost:** Two more traces for each ring of a thin period.
- **Test:** `a_battery_with_no_reactive_control_offers_what_a_straight_line_holds` in `crates/summariser/tests/summaries/feasible.rs`, seen to fail without the fix.
