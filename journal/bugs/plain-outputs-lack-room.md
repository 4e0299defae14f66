# plain-outputs-lack-room

State: fixed. Rank 2.

- **Found by:** a model developer, reading the code.
- **How it showed:** At two limits on the exchange, with a stated error, `p_mw` and `q_mvar` could pass one of them. The area raised `unsafe_band`, though safe outputs existed. Behind split busbars they were safe, but missed the setpoint by 0.55 MVA where 0.25 would do.
- **Cause:** The search left room for the swing across the band or for forecast error, never both. The swing was that of the busbars' sum.
- **Fix:** It searches within limits that are narrowed by each busbar's own swing, and adds its room for error to those.
- **Cost:** None.
- **Test:** `plain_outputs_leave_room_at_limits_on_the_exchange_for_swing_and_error_together` and `they_leave_room_for_split_busbars_whose_swings_cancel` in `crates/area/src/runner/tests/band.rs`, both seen to fail without the fix.
