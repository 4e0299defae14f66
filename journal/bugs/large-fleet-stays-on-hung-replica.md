# large-fleet-stays-on-hung-replica

State: open. Rank 3.

- **Found by:** a model tester, on the fix of [retries-keep-registry-down](retries-keep-registry-down.md). No release has it.
- **How it showed:** With 4,600 areas enrolled, an area whose replica was paused saved its summary after 2.5 to 3.9 s. Before the fix it took at most 0.8 s, and 2.4 s are promised.
- **Cause:** `find_better` waits one gap between pings for its turn, and then gives its own replica another. The gap grows with the enrolled areas, whatever the load.
- **Fix:** None was tried. The fix that caused it stays, since that bug stopped the exchange.
- **Test:** `tests/bugs/serving/large-fleet-stays-on-hung-replica.py`, an expected failure that rests on a time.
