# secure-national-day-too-slow

State: open. Rank 2.

- **Found by:** a developer (a model), with `bench/national.py`.
- **How it showed:** With ramps and every branch's outage, [9,241 buses had no schedule](../../docs/figures/scheduler.md#national-grids) after about 90 s, so a cycle could miss its deadline.
- **Cause:** Joining the periods by their ramps never hurries, and the last check always runs. [Much of the time](../contingencies.md#left) is on few cores.
