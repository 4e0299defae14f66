# The national cycle of 0.6.0

## The question for many machines

One machine can't hold 3,800 areas of the real sizes ([the first national run](national-exchange.md) says why). Since that run, schedulers solve before the gate, schedules go in pieces, and calm cycles prove about two periods.
All of that was measured with 380 areas, or from replayed summaries, on cores that every process shared.

- Which stage now sets the time of a storm, and of a calm cycle, when each process has its own cores and they are a distance apart?
- Does the head start finish within a storm on eight cores?
- What do a lost site and a thin link add?

The cluster has the first run's shape, so that the figures can be compared: 24 machines of eight cores for the areas, five replicas on three sites, and two schedulers.
