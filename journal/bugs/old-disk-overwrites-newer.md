# old-disk-overwrites-newer

State: fixed. Rank 1.

- **Found by:** a model tester, who checked the standby's promises under faults.
- **How it showed:** The active machine came back within 8 s on a copy of its folders, and stayed active. Its old inputs replaced the standby's, with no alarm, and a line went to 111%. The older of two machines that started together could win too.
- **Cause:** Records some seconds apart tied. And a copy gave way only to one that answered in 700 ms and had already reached the registry.
- **Fix:** Freshness counts the heartbeat of each second. Only the last incarnation's own writer goes ahead of a silent copy at once. Any other gives it 11 s, uses no token against it, and passes its token on in a tie. A newer copy gets those 11 s to reach the registry. [Two cases were left](old-disk-stays-active.md).
- **Cost:** A standby or a restored copy that starts while the other is dead has outputs up to 11 s later.
- **Test:** The last four in `crates/area/src/runner/tests/returns.rs`.
