# epoch-seconds-taken-for-steps

State: fixed. Rank 2.

- **Found by:** a model tester, on the fix of `import-refuses-more-labels`, which caused it.
- **How it showed:** `import` took rows that were labelled by seconds since 1970, 15 s apart, for steps of 15 minutes. An hour became 240 periods.
- **Cause:** Such labels were times only with a gap of a minute or more, and otherwise counted as minutes or steps that had passed.
- **Fix:** From 1e9 up, only milliseconds may count the time that has passed. Other such labels are refused.
- **Cost:** Rows under a minute apart, or a day apart, need labels that are times in another form.
- **Test:** `labels_may_count_the_time_that_has_passed_in_any_usual_unit` in `crates/grid/tests/inputs/import.rs`, seen to fail without the fix.
