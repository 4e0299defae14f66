# third-change-ignores-hold

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A hold or a revocation was ignored once two other areas had withdrawn after the gate.
- **Cause:** The limit of two refreezes covered orders too, though no area's verification looks at its standing.
- **Fix:** `Publish` freezes again whenever an order since the gate has taken a frozen version away, or retired an area. Each such round
  removes a version or an area, so they end. Looking at the standing alone was my first guess, and missed a revocation that was followed by
  a release and a restart.
- **Cost:** Log version 5. One more solve for each such order.
- **Test:** `crates/ledger/tests/rules/transcripts/orders_after_the_gate.txt`. The file failed when its commands were given the rules of log
  version 4; it stops at its first wrong line, so later lines were not seen to fail one by one.
