# displaced-copy-trusts-its-account

State: fixed. Rank 1.

- **Found by:** a model tester, with two copies of an area and a plant that obeys the active one's files. No release has waiting copies.
- **How it showed:** A copy was cut off, and its twin took over and drained a battery from 0.40 to 0.07 MWh. The first copy later took over again, reported `passed` with no warning, and ordered 0.24 MWh more than was left.
- **Cause:** A copy that is cut off goes on noting that its journal has every change, and a gap began at the last such note. So the journal vouched for time in which the twin ran.
- **Fix:** Every 10 s the area reads its incarnation from the registry, and journals when it asked if that is its own. A start that finds that another process has run makes a gap of all the time since, before it journals its own incarnation.
- **Of the same kind:** A standby with a copy of the active one's state took itself for that one's restart, so its wait was no gap. Every wait now is one.
- **Not chosen:** The last acknowledged heartbeat costs no call, but a replica that lags can acknowledge a displaced copy's. To stop the notes while cut off would cost every area its charge after an outage of the registry and a restart, twin or no twin.
- **Cost:** One read and one unsynced entry per area every 10 s. After a takeover, or a start that died before it journalled its incarnation, up to 10 s more are in doubt, and any time for which the area had been cut off.
- **Test:** `a_copy_that_was_cut_off_counts_on_nothing_that_its_twin_did_meanwhile` and `a_copy_of_the_active_ones_state_counts_on_nothing_from_its_wait` in `crates/area/src/runner/tests/unknown.rs`, both seen to fail with the fix taken out. The tester's scripts hold.
