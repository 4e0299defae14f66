# client-forgets-later-members

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** `status` ran just as a rolled-back cluster elected its leader. That client then accepted it, and closed a published cycle again.
- **Cause:** The replica had applied nothing, and gave era 0. The client went back to that, and disbelieved every later answer.
- **Fix:** No client goes back to 0.0. If every answer is from former members, it returns to the latest that it saw in their era, which covers a snapshot of an earlier era too.
- **Cost:** None.
- **Test:** `former_members_that_have_just_started_make_no_client_forget_later_ones` in `crates/protocol/src/client/roster.rs`. The tester's script failed on `7cef2689`. The Rust test was written with the fix, and was not seen to fail.
