# losses-cut-outer

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An exchange that asked 9.35 of a supply's 10 Mvar lay 3.9 MVA outside `outer`.
- **Cause:** The limit lost the transformers' full-load losses, and the bound took that as necessary.
- **Fix:** `outer` takes the supply's upper limits, plus the losses at no load, and its lower ones less the greatest losses. The set itself is as cautious as before, and `error_mva` now says so.
- **Cost:** `error_mva` of the tester's area rose from 1.4 to 5.0 MVA. `exchange_mvar` states a limit on the busbar, and has no such loss.
- **Test:** `the_supplys_limits_leave_room_for_a_transformers_least_losses_and_its_most` in `crates/summariser/tests/summaries/stated_limits.rs`, seen to fail without the fix.
