# first-release-holds-plant-below-least

State: fixed. Rank 1.

- **Found by:** a model that read the verifier against its proof.
- **How it showed:** `check` said "its set holds" of a summary of 0.1.0 of which no point could be dispatched. A plant's least output was 1.9 MW of 2, and its error 0.4.
- **Cause:** That release held the plant at 1.2 MW. A day that is held firm lowers the least output to match, even when read as today.
- **Fix:** Such a summary is outdated, and `check` says to summarize the area again.
- **Cost:** More of 0.1.0's summaries get the warning.
- **Test:** `a_first_release_summary_that_holds_a_plant_below_its_least_is_outdated` in `crates/flexgate/tests/upgrade/files.rs`. The program without the fix gave the old verdict on its files.
