# first-release-ignores-fixed-solar

State: fixed. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** `check` gave no warning for a summary of 0.1.0 whose outputs loaded a line to 120% when fixed roofs gave 30% less.
- **Cause:** That release's proofs hold plants firm, and a day that is held firm had no shortfall at all, even when read as today.
- **Fix:** Such a day keeps the fixed devices' shortfall.
- **Cost:** More of 0.1.0's summaries get the warning.
- **Test:** `a_first_release_summary_with_no_room_for_fixed_generation_to_fall_short_is_outdated` in `crates/flexgate/tests/upgrade/files.rs`. It failed with the fix taken out.
