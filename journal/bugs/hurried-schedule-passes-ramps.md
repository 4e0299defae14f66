# hurried-schedule-passes-ramps

State: fixed. Rank 2.

- **Found by:** `bench/national.py`.
- **How it showed:** On 9,241 buses one hurried schedule passed a ramp by 584 MW, and one on eight busy cores by 976 MW. Both said so.
- **Cause:** With no time to join the periods, each was solved as if it had no neighbours.
- **Fix:** Each is solved in [corridors](../corridors.md) that keep every ramp. It leaves them only where that is the lesser violation.
- **Cost:** A period that breaks a limit in its corridors is solved up to three times.
- **Test:** `ramps_are_kept_in_any_haste`, in `crates/optimiser/tests/day/large.rs`.
