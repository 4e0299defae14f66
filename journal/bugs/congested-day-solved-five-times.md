# congested-day-solved-five-times

State: open. Rank 3.

- **Found by:** a model, in [the work on 0.6.0](../calm-solve.md).
- **How it showed:** A congested national day was solved five times or more, and took 80 s though it hurried. On 9,241 buses it took 327 s, proved 84% of the savings, and left 14 trips unsecured.
- **Cause:** The guards against contingencies and the room for errors are slow to settle.
- **Tried:** [Rehearsals](../head-start.md), [retries from a waypoint](../calm-solve.md), and [sparing the first period](../one-solve.md#the-congested-day-is-not-mended). A finished rehearsal doesn't help if it gave up the first period's room, as it does on that day.
- **Test:** Only `bench/national.py`, which takes minutes and a public grid.
