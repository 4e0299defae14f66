# new-network-voids-right-reading

State: fixed. Rank 2.

- **Found by:** a model tester, on `d048e761`. 0.6.0 had only the false alarm.
- **How it showed:** A line was opened, and the operator delivered the new network. The next result was `unverifiable`, for a right reading from before that.
- **Cause:** An old reading was held against the newest network and devices, and not only the newest forecast. A trip that was reported after the reading that showed it had the opposite fault.
- **Fix:** A reading may fit either the files and the switching of its own time or the newest.
- **Cost:** A wrong `devices.csv` raises the alarm only with the next reading.
- **Test:** `tests/bugs/outputs/new-network-voids-right-reading.py`, which fails on `d048e761`, and two tests in `crates/area/src/runner/tests/contradictions.rs`.
