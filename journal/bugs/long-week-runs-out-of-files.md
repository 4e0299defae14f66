# long-week-runs-out-of-files

State: fixed. Rank 2.

- **Found by:** a model developer, on the real programs, following up [long-day-runs-out-of-files](long-day-runs-out-of-files.md).
- **How it showed:** With 672 periods, `ulimit -n 1024` and forecasts that each changed one period, an area ran out of open files at its 1,005th summary. It refused its inputs, withdrew its outputs and had no summary. With a plain rolling day, the count rose by one in each cycle, and doubled while a proof was archived. From cycle 504 the area then logged, falsely, that pages were lost.
- **Cause:** Every pack that some proof had a page in stayed open, and so did the archive's copies while they were checked.
- **Fix:** Once a folder has over 128 packs in use, further ones are opened for each read. A day of 96 periods seldom has so many.
- **Cost:** An `open` for each such read. If that pack is removed, its pages are lost at once, and not at the next start.
- **Test:** `a_week_of_packs_holds_few_files_open` in `crates/certificate/src/spool.rs`, seen to fail without the fix.
