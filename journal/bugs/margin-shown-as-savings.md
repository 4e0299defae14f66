# margin-shown-as-savings

State: fixed. Rank 2.

- **Found by:** a model tester, in the fix of [no-margin](no-margin.md). No release has it.
- **How it showed:** A day that could save 10 at most claimed 233, with no penalty.
- **Cause:** `cost_on_plan` was cleared of what the schedule paid for entering margins, not of what the plans paid. Beside a real
  violation, that charge also stayed in `cost` and `penalty`.
- **Fix:** Each figure is cleared of its own margins' charge, and of the rounding that their penalty makes dear. That rounding was 356 of a later 497,
  which we had wrongly put down to lost security. Plans that break a limit are solved again with no margins. The bound on the plans' cost gives up the margins' rent, so it holds without them.
- **Cost:** With tolerances, a day whose plans break a limit solves them twice. In haste, and from 500 buses with ramps or contingencies, the bound stands for them, and understates the savings.
- **Test:** Its script, and the last two of `crates/optimiser/tests/day/margins.rs`.
