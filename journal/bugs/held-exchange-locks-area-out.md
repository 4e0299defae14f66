# held-exchange-locks-area-out

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [zero-forecast-outranks-meter](zero-forecast-outranks-meter.md). No release has it.
- **How it showed:** After one missed gate the plant held its exchange, and every later schedule was `unverifiable`, with no outputs.
- **Cause:** With no rows, the meter was held against the plan alone. The result then left no rows again.
- **Fix:** The last outputs' exchange counts too, and such a result [leaves outputs](meter-alarm-drops-safest-outputs.md).
- **Cost:** After a restart, or 45 minutes with no rows, a held exchange can still cost one result.
- **Test:** `tests/bugs/outputs/held-exchange-locks-area-out.py`.
