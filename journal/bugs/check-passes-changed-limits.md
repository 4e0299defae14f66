# check-passes-changed-limits

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `check` said "Proved" of a new summary after the area's files had gained a limit that its set passed.
- **Cause:** A proof that failed was tried again under the first release's reading, whatever had made it.
- **Fix:** The version of the evidence names the edition (4, 5 or 6), and that alone gives the verdict, for `check`, `reprove` and `audit`.
  Today's reading only decides the warning. `dispatch` refuses an earlier release's summary that today's reading does not prove.
- **Cost:** Evidence 6, with the layout of 5. An old summary whose files now read otherwise is proved twice.
- **Test:** `check_refuses_a_summary_once_the_files_state_a_limit_that_it_passes` in `crates/flexgate/tests/inputs.rs`. Its steps, run by
  hand on `0e0760a`, give "Proved".
