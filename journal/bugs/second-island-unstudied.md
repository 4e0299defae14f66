# second-island-unstudied

State: fixed. Rank 2.

- **Found by:** a tester (a model), whose planned outage left two loaded buses on one generator.
- **How it showed:** The schedule said "Secure against every listed contingency", though that generator was listed.
- **Cause:** Only the part with the most buses was checked.
- **Fix:** Each live island has its own check, guards and reserve. A DC line between two stops in both when it loses an end.
- **Test:** `every_live_island_is_studied_and_secured`, in `crates/optimiser/tests/day/secure.rs`.
