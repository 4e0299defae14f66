# put-cannot-change-network

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `PUT` of an `area.toml` that named another network in the folder got 422.
- **Cause:** It was judged with the files in force alone.
- **Fix:** The folder is read as if the sent file were in it. The API still takes no file that `area.toml` doesn't name, and can't mend two files that were never good, since 200 means in force.
- **Cost:** None.
- **Test:** `crates/area/src/runner/tests/in_force.rs`, `settings_that_are_sent_may_name_another_network`. It failed with the fix taken out.
