# stale-guard-keeps-schedule-dear

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Five cycles after an outage was called off, the day cost 2.8 times too much, as `optimal`, with a false bound.
- **Cause:** A limit on a transfer was carried for as long as it bound, and only eased by 0.5% a cycle. No check fits it again.
- **Fix:** It is carried only under a digest of the whole case and the period's equipment. If one binds even so, the day is solved again
  without the carried ones, which covers a new forecast. With no time for that, the ending is `stopped`, and the bound is one that no limit
  enters. See [carried-limits](../carried-limits.md).
- **Cost:** A second solve in each cycle in which such a limit binds. It was not timed on national grids. The first cycle after the upgrade
  starts with no guards.
- **Test:** The four tests of `crates/optimiser/tests/day/cycles.rs` failed before the fix.
