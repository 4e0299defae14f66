# stale-section-is-paid

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [tie-there-and-back-shifts-plan](tie-there-and-back-shifts-plan.md).
- **How it showed:** A weather update came between the last meter reading and the gate, and raised a section's plant from 0.3 to 0.8 MW. Both summaries had it. The tie was switched after the gate, both plans moved by 0.3 MW, and an idle area was paid 33.31.
- **Promise:** docs/statements.md: after a switch, "only what the devices add is paid".
- **Cause:** `with_sections`, in `crates/area/src/runner/meter.rs`, works the sections out only when the reading changes. So the figure that the gate keeps is of the inputs and the cycle that stood at the last reading, and not those of the summary whose plan it is added to.
- **Elsewhere, by reading:** A cycle with no new reading gets an earlier period's figure. So does a new network, outage or rating after the reading. See also [section-counts-full-battery](section-counts-full-battery.md).
- **Fix:** The sections rest on the same files and conditions as the summary, and no longer on when the meter was read. They are worked out whenever those change, and are declared before each summary is sent.
- **Rejected:** Taking them from the summary's own day. The neighbour's summary isn't made again when a store behind its open tie is read, so its figure would be stale.
- **Cost:** An area with ties declares its reading again whenever a section's load changes: once a cycle, and once for each forecast that moves it. A new reading alone no longer takes any power flow. It caused [lost-section-follows-new-forecast](lost-section-follows-new-forecast.md). While its newest reading is refused, its sections stay as they were.
- **Test:** `tests/bugs/payments/stale-section-is-paid.py`, and `crates/area/src/runner/tests/sections.rs`.
