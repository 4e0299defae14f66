# sent-plan-has-no-limit

State: fixed. Rank 3.

- **Found by:** a model tester, before any release had it.
- **How it showed:** `SendPlan` took 900,000,000 MW from an area of 20 MW, though the manual limits a plan to ten times the connection. It cost only the head start.
- **Cause:** Only the plan inside a summary was held to that limit.
- **Fix:** Both go through one check.
- **Cost:** None.
- **Test:** `a_plan_reaches_both_schedulers_with_no_entry_and_a_bad_one_neither`.
