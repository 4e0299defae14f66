# hung-disk-keeps-area

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Every sync on the active machine hung. It had no summary and no fault, and kept the area from a healthy standby.
- **Cause:** Only two writes were timed, and an earlier sync hung.
- **Fix:** A save of the journal, which a live area makes each second, counts as failed after 30 s. The copy is then unfit, and gives way.
  The sync of a proof's pages has the same deadline, since not every input makes the journal sync.
- **Cost:** None known.
- **Test:** `a_save_of_the_journal_that_hangs_makes_a_copy_unfit` in `crates/area/src/runner/tests/accounts.rs` was not seen to fail. The
  script fails on `7cef2689`.
  Its `--outage` has such an input.
