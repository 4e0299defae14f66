# margin-shown-as-savings

State: open. Rank 2.

- **Found by:** a model tester, in the fix of [no-margin](no-margin.md). No release has it.
- **How it showed:** A day that could save 10 at most claimed 233, with no penalty.
- **Cause:** `cost_on_plan` was cleared of what the schedule paid for entering margins, not of what the plans paid. Beside a real
  violation, that charge also stayed in `cost` and `penalty`.
- **Fix:** Each dispatch knows what it pays for its branches' and guards' margins, and each figure is cleared of its own.
- **Left:** Where margins on some lines compete with another's security, a day that can save 15 claims 497, and before this fix 87.
  The dispatch is lawful and secure. The likely cause is that the plans' own solve gives up security for margins, and is charged for it.
  Taking the plans' cost as solved, and not as raised by the search, still left 356.
- **Cost:** From 500 buses, with ramps or contingencies, the plans aren't solved. There a schedule that enters a margin shows no savings.
- **Test:** `entering_a_margin_is_neither_a_saving_nor_a_penalty` in `crates/optimiser/tests/day/margins.rs`. Its script shows what is left.
