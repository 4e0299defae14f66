# blocked-controller

State: fixed. Rank 1.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** The tap controller was out of service, and a certified dispatch left a voltage 0.096 pu out of range.
- **Cause:** A controller out of service was skipped, and its transformer then taken to regulate.
- **Fix:** Its taps [stand still](../unmodelled-equipment.md). `import` writes `regulated_substation = false`, and without that line the area is refused.
- **Cost:** The scheduler must then keep the transmission bus within the band.
- **Test:** `a_substation_is_not_taken_to_regulate_against_its_file` in `crates/grid/tests/inputs/controls.rs`, seen to fail without the fix.
