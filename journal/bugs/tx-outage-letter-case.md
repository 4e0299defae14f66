# tx-outage-letter-case

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `Branch` in `outages.csv` was refused.
- **Cause:** The element was matched as written.
- **Fix:** It is matched in any letter case.
- **Cost:** None.
- **Test:** `crates/scheduler/tests/process/main.rs`, `outages_sent_to_the_api_reach_the_next_schedule`, which now sends `Generator`. Not seen to fail without the fix, though the script was.
