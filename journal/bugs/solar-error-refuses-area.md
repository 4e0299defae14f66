# solar-error-refuses-area

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With a solar error of 0.1, a sample area got "no dispatch keeps the lower voltage limit", though it has one with its plants off.
- **Cause:** The proof left room for a share of every plant's forecast, whatever a witness asked of it, as if a curtailed plant could draw power.
- **Fix:** A period may be *firm*: each plant is capped at what the error can't take away, so it lacks nothing. Evidence 6 says which periods are. A tight period is held firm where that helps, and a whole day before it is refused. A first draft dropped all of a firm period's shortfall, also that of fixed generation, which was unsound. A fallback's judge had the same fault, and both now share `Day::shortfall_within`. The draft also capped plants below their least power. Of 120 generated areas with errors, `0e0760a` refused 8, and now none is refused.
- **Cost:** A firm period doesn't offer the top of its plants' range, and its plan is outside the set. A day with a solar error that is truly infeasible is tried twice.
- **Test:** `a_plant_too_large_for_its_line_is_held_to_what_it_cannot_lack` in `crates/summariser/tests/summaries/feasible.rs`, seen to fail without the fix. So were `a_day_whose_centres_only_seem_to_have_room_for_the_shortfall_is_held_firm` and `a_period_that_is_held_firm_still_leaves_room_for_what_fixed_plants_lack`.
