# clocks-set-forward-delay-gate

State: fixed. Rank 3.

- **Found by:** the CI, just after the fix of `wrong-clock-start-skips-cycles`. It was in no release.
- **How it showed:** All clocks were set forward soon after a cycle had opened. Its gate did not close when it was due, in 15 runs of 15.
- **Cause:** The replicas' stamps lag for a moment then. The scheduler kept that lag for a period, took the cycle to have only just opened, and so gave the areas another minute.
- **Fix:** The wait for a late cycle allows only for a lag that is there now. The deadline still allows for a past one, which could skip the cycle.
- **Cost:** A late cycle that was opened by a slow replica, which has since been put right, doesn't get its minute.
- **Test:** `tests/bugs/outputs/area-runs-through-restore.py`, unchanged, which failed without the fix.
