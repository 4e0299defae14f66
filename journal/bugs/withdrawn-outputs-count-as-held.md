# withdrawn-outputs-count-as-held

State: fixed. Rank 1.

- **Found by:** a model tester, as a lead from reading. A model developer showed it by a test.
- **How it showed:** A battery's orders to charge were withdrawn before their periods, for a switching list in doubt. The area still counted that energy as [held](held-energy-is-paid-every-cycle.md), so its later plans, and the payments for leaving them, were off by as much.
- **Cause:** The count was only worked out afresh, from a day that had the battery. With no such day it stayed as it was. Nor did a change in one period reach a later one that had outputs already.
- **Fix:** Where it can't be worked out, it moves by the change in what the battery gains, [as far as that undoes the schedule](outage-counts-as-held-energy.md). Any change moves the later periods' counts too.
- **What is left:** The count doesn't move with a battery across a tie.
- **Test:** `outputs_that_are_withdrawn_keep_back_only_what_the_plan_would_have_given` in `crates/area/src/runner/tests/closed_loop.rs`, seen to fail without it.
