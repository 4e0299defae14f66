# mended-outputs-lack-room

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A later period's load rose from 3 to 5 MW. The schedule passed, with rows that reached 106% within the stated error.
- **Cause:** Only the first period was judged with the errors.
- **Fix:** A later period is [proved with them](../outputs-proved-afresh.md) too, unless its forecast has only moved within the stated error, which is what its room was for. `dispatch` still promises no such room after a change.
- **Cost:** A proof for each such period. A schedule that leaves one no room now fails.
- **Test:** Its script, which failed without the fix, and `a_later_period_keeps_room_for_the_error_of_its_new_forecast` in `crates/summariser/tests/summaries/false_passes.rs`.
