# pp3-second-tap

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A second tap with no type moved the ratio by 5%, which pandapower 3 ignores.
- **Cause:** A missing column for the type was taken for version 2.
- **Fix:** The file's version decides for the second tap.
- **Cost:** None.
- **Test:** `a_second_tap_with_no_type_counts_only_in_version_2` in `crates/grid/tests/inputs/elements.rs`. Seen to fail without the fix.
