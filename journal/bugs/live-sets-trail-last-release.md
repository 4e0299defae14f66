# live-sets-trail-last-release

State: open. Rank 3.

- **Found by:** a model developer, in [one run of each version](../figures-0.7.0.md) on 380 public networks.
- **How it showed:** From the second storm on, 21 to 26 areas had sets over 0.5% smaller than on 0.6.0, and the worst kept 0.91. The summed sets were equal. Savings were 1.7 to 4.2% lower.
- **Cause:** Not traced. Each version follows its own schedules, so the stores' charges may differ. We don't know whether the bug fixes or the changes for speed brought it.
- **Tried:** Nothing yet.
- **Test:** None. `bench/cycles.py --against` shows it.
