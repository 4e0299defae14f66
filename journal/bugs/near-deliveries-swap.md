# near-deliveries-swap

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** Two lists came 2 s apart, and the standby's clock was 4 s fast. It took them in the wrong order.
- **Cause:** Clocks within 5 s were not corrected, but dates were compared exactly.
- **Fix:** Spans in [the delivery log](../deliveries.md) are bounded by the replicas' own answers.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/near-deliveries-swap.py`.
