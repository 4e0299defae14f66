# ended-alarm-idles-batteries

State: fixed. Rank 2.

- **Found by:** a model tester, on the real programs.
- **How it showed:** An alarm ended while the area was cut off, and it restarted. It took the registry's old alarm for a sign of a rollback, and idled its battery.
- **Cause:** The record dropped the alarm when it ended, and not when the registry had heard so.
- **Fix:** The record keeps it until then.
- **Cost:** None.
- **Test:** `a_quick_restart_costs_only_its_seconds_however_many_starts_the_registry_has_seen` in `crates/area/src/runner/tests/unknown.rs`. The tester's script failed before, and holds.
- **Since:** [The redesign](../station.md) replaced that fix. The test named is the scenario that took the first one's place.
