# import-limit-refused

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An import limit 0.1 MW above the peak of a certified day got "no dispatch keeps".
- **Cause:** The baseline's alternating steps stall near the edge of what is feasible, and a round that sought more room could break a day that held.
- **Fix:** More rounds alone did not help. Now a day that held is kept, and a stalled search starts again from the set that the area would have without the limit. Of eight generated areas, all are certified at 0.1 and 0.03 MW above their least peak, and six at 0.01 MW. A centre needs some room, so the other two are still refused.
- **Cost:** An area with stores and limits on the exchange takes about one summary longer to be refused.
- **Test:** `a_limit_just_above_the_least_peak_of_a_certified_day_is_kept` in `crates/summariser/tests/summaries/feasible.rs`, seen to fail without the fix.
