# half-written-file-believed

State: open. Rank 3.

- **Found by:** a model tester, from the manual of `0e0760a`.
- **How it showed:** A file that was written in place could be read half written, and `1.25` taken as `1`.
- **Cause:** Whatever parsed was taken as whole.
- **Fix:** Partly. A file that changes in place waits until it has stood for 0.1 s, or for up to 2 s if it ends within a row. What is left: a writer that pauses for longer, or that makes a new file in place. A file cut there is a valid shorter file, so only renaming or `PUT` is sure. A lease would show an open writer, but only one of the same user on the same machine, and some writers never close.
- **Cost:** A file that is written in place is noticed up to 2 s later.
- **Test:** `crates/inbox/tests/inbox.rs`, `a_row_that_is_half_written_in_place_waits_for_its_end`, which failed with the fix taken out. `a_writer_that_pauses_between_rows_is_taken_to_have_finished` shows what is left, and is expected to fail.
