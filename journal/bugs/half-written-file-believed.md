# half-written-file-believed

State: open. Rank 3.

- **Found by:** a model tester, from the manual of `0e0760a`.
- **How it showed:** A file that was written in place could be read half written, and `1.25` taken as `1`.
- **Cause:** Whatever parsed was taken as whole.
- **Fix:** Partly. A file that changes in place waits until it has stood for 0.1 s, or for up to 2 s if it ends within a row. What is left: a writer that pauses for longer, or that makes a new file in place. No full fix exists. A list that is cut between rows has the same bytes as a finished shorter one, which the manual says to accept, and any wait that ends can be outlasted by a pause. The system doesn't tell them apart either: a writer may close the file after each row, or keep a finished one open, and nothing shows a writer on another machine. An end mark would refuse every file that is right today. Only renaming or `PUT` is sure.
- **Cost:** A file that is written in place is noticed up to 2 s later.
- **Test:** `crates/inbox/tests/inbox.rs`, `a_row_that_is_half_written_in_place_waits_for_its_end`, which failed with the fix taken out. `a_writer_that_pauses_between_rows_is_taken_to_have_finished` shows what is left, and is expected to fail.
