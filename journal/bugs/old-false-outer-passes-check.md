# old-false-outer-passes-check

State: fixed. Rank 3.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** `check` passed a summary of 0.2.0 with no warning, though lawful exchanges lay 5.7 MVA outside its `outer`.
- **Cause:** That release drew `outer` within its stand-ins' limits, and a proof is judged by its own release's rules.
- **Fix:** `check` and `reprove` say so wherever today's day has such stand-ins. The set is safe, so `dispatch` still follows it.
- **Cost:** The warning also comes where the two kinds of limit hardly differ.
- **Test:** `an_old_summary_is_judged_by_its_own_rules_and_outdated_only_if_unsafe` in `crates/flexgate/tests/upgrade/files.rs`. The script showed the bug before the fix, and held after it. The Rust test failed with the fix taken out.
