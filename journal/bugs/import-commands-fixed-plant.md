# import-commands-fixed-plant

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `import --flexible` commanded a hydro plant that was not controllable.
- **Cause:** Any generator with a `min_p_mw` became a CHP plant. An unmarked store also lost a `min_p_mw` of 0.
- **Fix:** Unmarked generators are offered only if they are solar or wind. Stores keep both bounds, but for the `max_p_mw` of 0 of an
  unmarked store with a SimBench profile.
- **Cost:** Folders that were imported before must be imported again.
- **Test:** `only_plants_of_the_weather_and_stores_are_offered_unmarked` in `crates/grid/tests/inputs/elements.rs`. Seen to fail without the
  fix.
