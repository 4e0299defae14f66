# takeover-voids-frozen-coarse-summary

State: fixed. Rank 3.

- **Found by:** a model tester, who tried [the changes to pools](../pool-tail.md) before their release.
- **How it showed:** The gate froze coarse summaries, the full ones ended after it, and then the machine died. Five of five areas went on fallback, though their standbys had the proofs.
- **Cause:** A summary went on record for a successor as soon as it was made. So the claim named the full one, which the registry never got.
- **Fix:** It goes on record once the registry has saved it. A handover waits for that, for up to 5 s.
- **Cost:** None.
- **Test:** `tests/bugs/copies/takeover-voids-frozen-coarse-summary.py`, and `a_summary_that_is_never_saved_leaves_the_saved_one_on_record`.
