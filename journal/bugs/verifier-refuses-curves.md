# verifier-refuses-curves

State: open. Rank 3.

- **Found by:** its author and a model reviewer, before any release had it.
- **How it showed:** `check --verifier-only` refused 9 of the reviewer's 439 fresh summaries, and 1 of the author's 681, all with Q(U) or P(U). The reviewer's replay found each of its own safe.
- **Cause:** Not established. The verifier finds [the gaps](../../docs/internals/responses.md#the-gap) afresh between the pulled witnesses, which [caused most earlier refusals](../responses.md).
  Its bound on a current also has the deviation's square, which the prover's avoids, and gaps make that large.
- **Fix:** None. It could judge the unpulled witnesses under the pulls on record, and try the prover's bound on a current.
- **Cost:** Such a summary is confirmed only by the prover that made it.
- **Test:** None. `responding_area(311)` in `crates/grid/src/testing` shows it.
