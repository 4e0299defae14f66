# failed-period-shows-no-shortfall

State: fixed. Rank 3.

- **Found by:** a model tester. `0e0760a` has it too.
- **How it showed:** A period's result says `failed`, 0.710 MW short, and its line is at 161%. `flexgate_area_shortfall_mw` is 0, there is no `alarm` and `/health` is ok. The same overload a moment after a pass sets all three.
- **Cause:** The gauge is the alarm's shortfall, and a failed schedule raised none, in two ways. One that its proof couldn't carry left `Orders::hold`, which has no schedule and is never judged.
  One whose first period couldn't be held was judged again, but the failure was dropped. The first account named only the former, though the tester's case is the latter.
- **Fix:** Both keep their schedule, and have an alarm while the first period can't be carried on the newest input. The former has the new `Duty::Watch`: its proof judges it, and it gets no outputs, as before.
  Copying the result's figure to the gauge would have left it wrong once the input changed.
- **Cost:** More alarms, and `/health` fails through such a period, as after a fallback that can't be held. A failed schedule keeps its proof's pages until its period ends, and is verified again at each new input.
  An `unverifiable` period, or one whose schedule fails only in a later period, still has no alarm of the area's own.
- **Test:** `crates/area/src/runner/tests/failed.rs`, whose four tests were seen to fail without the fix. `tests/bugs/outputs/failed-period-shows-no-shortfall.py` reads the gauge itself, and now holds.
