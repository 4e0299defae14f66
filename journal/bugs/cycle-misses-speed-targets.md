# cycle-misses-speed-targets

State: open. Rank 3.

- **Found by:** [the measurements for 0.6.0](../figures-0.6.0.md), which a model made.
- **How it showed:** Every target for a cycle's speed was missed. On one machine a storm took 1.19 times as long as on 0.5.0, and a calm cycle 1.40.
- **Cause:** See [where the time goes](../where-time-goes.md).
- **Tried:** That entry lists it.
- **Test:** Only `bench/cycles.py`, which is timed and so not in CI.
