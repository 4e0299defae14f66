# less-load-fails-schedule

State: fixed. Rank 1.

- **Found by:** a model tester, on the real programs. 0.2.0 has it too.
- **How it showed:** One period's load fell by 1%, and the schedule failed for "the reach of its devices", though the battery only had to give 0.03 MW less. The area was left with no outputs.
- **Cause:** Verification tried only blends of the proof's witnesses. At a setpoint on the set's edge none makes up for a change, however much room the devices have.
- **Fix:** Where blends fail, `crates/dispatcher/src/mend.rs` moves the devices themselves, by linear programs over power flows. The result is judged like a blend, and a first period across the band and
  within the errors too. `dispatch` does so only if the proof no longer holds, since mended outputs have no proved room for error.
- **Cost:** A schedule that truly fails is followed once or twice more. The search is [local, and goes period by period](../../docs/internals/certificate.md#new-input), so it can still miss outputs that exist.
  It leaves no room for error at a limit that binds, so such a first period can still fail.
- **Test:** `a_changed_load_that_the_devices_can_make_up_for_is_carried` in `crates/summariser/tests/summaries/cycles.rs`, seen to fail without the fix. `tests/bugs/networks/less-load-fails-schedule.py` is the tester's.
