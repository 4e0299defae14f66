# stolen-key-renews-itself

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A copy of a scheduler's keys was renewed after the scheduler had renewed, and outlived its end.
- **Cause:** The ledger didn't know what a renewal replaced.
- **Fix:** [A key has one line of renewals](../renewal.md#lines), or two for an area that has had a standby.
- **Cost:** Keys restored from before a renewal need a new certificate. If the thief renews first, it is the owner who is refused, and so told.
- **Test:** `a_lost_reply_can_be_asked_for_again_but_a_copied_key_starts_no_second_line` in `crates/ledger/src/lineage.rs`. The tester's script failed on `7cef2689`. The Rust test was written with the fix, and was not seen to fail.
