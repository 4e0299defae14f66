# standby-cable-refused

State: fixed. Rank 2.

- **Found by:** a model developer, reviewing the fix of `idle-high-side-ignored`.
- **How it showed:** A regulated substation was refused if a standby cable on its high side had a joint, or ended at an empty bus. The message said that it lay between the interface and the tap changer.
- **Cause:** Only a single branch with an open end counted as idle. Any closed line was taken for a way to a load.
- **Fix:** A tree of lines and switches that leads to no device is reduced to the admittance that it draws, and counts as an idle branch. Its own ratings and voltage limits are checked across the supply.
- **Cost:** None.
- **Test:** `a_standby_cable_counts_alike_if_it_has_joints_or_ends_at_an_empty_bus` in `crates/grid/tests/inputs/taps.rs`. `what_the_stand_ins_would_misread_is_refused` expected such a line to be refused, and now has a load behind it.
