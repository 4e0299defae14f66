# sunnier-rooftops-overload

State: fixed. Rank 1.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** An area with fixed rooftop solar stated a solar error of 30%. At the set's greatest export, 25% more sun than forecast loaded its line to 119%.
- **Cause:** The solar error was only a shortfall. That suits a plant whose output is a cap, but nothing caps this one.
- **Fix:** Each period has a surplus too, for fixed generation and for plants whose least output is above their forecast. A fixed plant's Q may miss by the same share. [The design](../surplus.md) has the rest.
- **Cost:** Up to 0.5% of the day's mean area, in four generated areas with solar errors of 10 and 30%. An area whose fixed plants would overload it under that surplus is now refused.
- **Test:** `crates/summariser/tests/summaries/surplus.rs` has four kinds of plant. It asserts that each breaks a limit when its files are read as 0.5.0 read them, and none when they are read as today.
