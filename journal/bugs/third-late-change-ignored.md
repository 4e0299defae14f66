# third-late-change-ignored

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A schedule named a summary whose withdrawal had been acknowledged 2 s before.
- **Cause:** A cycle was frozen again twice at most.
- **Fix:** A lost summary always refreezes. That puts its area on fallback, so each area can do it once. Only switches between areas that
  are already on fallback are still bounded.
- **Cost:** Log version 7. It caused [trickle-of-inputs-skips-cycle](trickle-of-inputs-skips-cycle.md).
- **Test:** `crates/ledger/tests/rules/transcripts/refreezing.txt`, and the model in `model.rs`, which no longer excuses a third withdrawal.
  That was written after the fix, and not seen to fail. The tester's script fails on `7cef2689`, and holds now.
