# restart-in-storm-stalls-summaries

State: fixed. Rank 2.

- **Found by:** a model tester, with 3,800 areas on 0.6.0.
- **How it showed:** A pool lost power just after a schedule, and a storm followed its return. At the next gate 317 areas were on fallback. On one core, five areas of six were.
- **Cause:** A starting area verifies the whole last schedule if it owes the result, or has no record of the orders. On a new forecast that mends all 96 periods, ahead of every summary on its cores. [A storm alone](saturated-machine-stalls-areas.md) can do the same.
- **Fix:** That verification [has a bound](../bounded-verification.md), as any other.
- **Test:** `tests/bugs/serving/restart-in-storm-stalls-summaries.py`, seen to fail without it.
