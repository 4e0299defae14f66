# switched-battery-keeps-old-charge

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** One neighbour drained a battery in a tie's section. The other then took it over, and passed for 0.308 MWh of 0.249.
- **Cause:** A reading was carried forward along this area's outputs only.
- **Fix:** A reading from before its section last switched is not used. Two ways round that were found later: `set-feeder-keeps-old-charge` and `switched-in-battery-keeps-old-charge`.
- **Cost:** After a switch, the section's batteries idle and its chargers keep to their plan until they are read.
- **Test:** `a_battery_that_changes_its_feeder_must_be_read_again` in `crates/area/src/runner/tests/unknown.rs`, seen to fail with the fix taken out.
