# live-area-puts-off-its-trade

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** An ordinary area gave 11.0 MWh in the dear hours, where its first schedule counted on 30.9.
- **Cause:** A summary offers its trade only after its first periods have brought the stores level. The cheapest outputs never did that, so each schedule put the trade off again.
- **Fix:** [On a day that trades, the first period's stores start from their blend](../outputs-keep-claims.md#levelling).
- **Cost:** On such a day stores move against each other, unpaid, even in a first period that is on plan.
- **Test:** `tests/bugs/outputs/live-area-puts-off-its-trade.py`, which fails on 0.6.0.
