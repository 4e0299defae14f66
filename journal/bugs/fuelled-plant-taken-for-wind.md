# fuelled-plant-taken-for-wind

State: fixed. Rank 2.

- **Found by:** a model tester, by reading this round's fixes. The test below first ran it.
- **How it showed:** `import --flexible` offered a plant with the profile `Windsor_chp` as wind, though nobody controls it.
- **Cause:** `is_named` took any name that starts like a word for wind or sun.
- **Fix:** If the `type` or the `profile` has a word for a fuel, only a whole word means wind or sun. Whole words everywhere would have cost `Windpark` its forecast error. A `Windsor` with no other clue is still wind.
- **Cost:** None.
- **Test:** `a_fuelled_plant_whose_name_starts_like_the_weathers_is_not_offered` in `crates/grid/tests/inputs/elements.rs`, seen to fail without the fix.
