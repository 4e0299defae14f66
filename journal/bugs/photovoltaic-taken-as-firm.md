# photovoltaic-taken-as-firm

State: fixed. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** A fixed plant of type `Photovoltaic`, with the profile `water_works_roof`, got no room for the solar error. A line reached 118%.
- **Cause:** The fix of [fuelled-plant-taken-for-wind](fuelled-plant-taken-for-wind.md) made only a whole word count beside a fuel. That is the safe side for what is offered, and the unsafe one for what is firm.
- **Fix:** A plant is firm only if neither of its names starts like the weather's.
- **Cost:** A fuelled plant with a name such as `Windsor` gets room that it doesn't need.
- **Test:** `fixed_generation_may_fall_short_unless_it_is_known_to_be_firm` in `crates/grid/tests/inputs/elements.rs`, seen to fail without the fix.
