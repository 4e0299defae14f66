# dead-area-gets-setpoints

State: fixed. Rank 2.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** An area that died 90 s before the gate was scheduled on its summary, with no alarm. Seventy such areas were sent 81 MW from their plans.
- **Cause:** Only an area's own write made its summary stale.
- **Fix:** The leader logs an area that no replica has heard for a minute, and gates put it on fallback. See [the roll](../roll.md).
- **Cost:** One small call from each area every 2 s. An election starts the minute again.
- **Test:** `an_unheard_area_is_on_fallback_under_any_leader_until_it_is_heard` in `crates/simulation/tests/scenarios/roll.rs`, and the transcript `silence.txt`.
