# unkeepable-order-is-dropped

State: fixed. Rank 2.

- **Found by:** a model tester, with random orders on generated areas' real summaries.
- **How it showed:** Three orders with both bounds were missed by 45.03, 21.72 and 11.20 MWh, where a linear program over the same sets finds 3.98, 0.66 and 5.30.
- **Cause:** The search for the least miss adds two columns, and neither had a far end. While it looked for the set's inside they ran off to 1e12, and its multipliers never got their digits back. It then ended at a point that was inside, but not the best.
- **Fix:** Both end at twice what the plan itself misses, which the least miss can't pass. The three are now missed by 3.99, 0.67 and 5.32 MWh.
- **Cost:** None. The search takes about a third as many steps.
- **Test:** `tests/bugs/schedules/unkeepable-order-is-dropped.py`.
