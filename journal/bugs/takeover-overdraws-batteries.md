# takeover-overdraws-batteries

State: fixed. Rank 1.

- **Found by:** the simulation with two copies, in 1 of about 1,100 seeds.
- **How it showed:** After several takeovers, the outputs for a coming period would have taken two batteries of 400 kWh 11 to 29 kWh below empty.
- **Cause:** The [last resort](short-downtime-overloads-line.md) keeps outputs that the recorded charge allows, where the plans would overload a line. It believed the record even when the area could tell that this had missed outputs, as on a copy that takes over while behind.
- **Fix:** The journal notes the end of each gap that has such a sign: another writer, a copied journal, other output files, a missed result, a wrong clock, or a takeover on a record that is over 30 s old. A store that has not been read since keeps its whole interval in the last resort too, over restarts and takeovers. To drop the last resort at every takeover would overload the line after a planned handover.
- **Cost:** After such a sign those outputs go, with an alarm, and the line is overloaded until a reading comes. Two cases give no sign, and can still ask a battery for more than it has, under the last resort's alarm: a rollback in place of both journal and outputs within one incarnation and cycle, and outputs that changed unshipped in the 30 s before a takeover.
- **Test:** `they_outlast_a_takeover_in_step_but_no_sign_that_the_record_has_missed_outputs` in `crates/area/src/station/tests/unknown.rs`, and `simulate --plant --standby --first 4375 --seeds 1`.
