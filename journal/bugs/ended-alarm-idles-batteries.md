# ended-alarm-idles-batteries

State: fixed. Rank 2.

- **Found by:** a model tester, on the real programs.
- **How it showed:** An alarm ended while the area was cut off, and it restarted. It took the registry's old alarm for a sign of a rollback, and idled its battery.
- **Cause:** The record dropped the alarm when it ended, and not when the registry had heard so.
- **Fix:** The record keeps it until then.
- **Cost:** None.
- **Test:** `an_alarm_whose_end_the_registry_has_yet_to_hear_of_shows_no_rollback` in `crates/area/src/station/tests/unknown.rs`. The tester's script failed before, and holds.
