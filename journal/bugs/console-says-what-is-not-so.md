# console-says-what-is-not-so

State: fixed. Rank 3.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** At 1,024 px a cost of 100,001,900 lost its last digit. With no outage studied, a schedule said that none came near a limit. An area on fallback showed a version "with no setpoints" that the schedule before had used.
- **Cause:** Figures had equal widths, the empty table had one text, and only the schedule in force was asked about the version.
- **Fix:** A figure is as wide as it needs. Both texts go by the record.
- **Test:** `test_no_figure_loses_a_digit`, `test_it_says_that_no_outage_was_studied_and_then_names_the_worst` and `test_a_paused_area_shows_the_fallback_in_force` in `crates/console/browser`, which fail on 0.5.0.
