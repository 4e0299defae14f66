# old-schedule-read-in-other-bytes

State: fixed. Rank 2.

- **Found by:** a model developer, who ran the known bugs' scripts again on all the fixes together.
- **How it showed:** A schedule of format 1, as 0.1.0 stored it, came back to an administrator with its ID but in other bytes. Nine scripts of lost data said that payloads were gone.
- **Cause:** The fix of `outputs-rewritten` encoded every schedule again to withhold its grid, even one that has none. Each fix had passed alone.
- **Fix:** A schedule with no grid is returned as it was stored.
- **Cost:** None.
- **Test:** `assert_whole` in `crates/flexgate/tests/upgrade/exchange.rs`, seen to fail without the fix.
