# order-after-gate-ignored

State: fixed. Rank 2.

- **Found by:** a model tester, on `33974ee`.
- **How it showed:** A schedule ignored a `set-feeder` once two withdrawals had used up the refreezes, and always an enrolment that replaced
  a held area's fallback.
- **Cause:** Only orders about an area counted, and only against a frozen version.
- **Fix:** The ledger notes every area that an order touches while the gate is closed. If its version, ties, fallback or terms then differ
  from the frozen ones, the cycle is frozen again. Each order counts once. At first a hold or a release also
  brought in a reading from after the gate, which the load's checker caught.
- **Cost:** One more solve for each such order. A release or a first enrolment counts from the next gate, as the manual now says.
- **Test:** `crates/ledger/tests/rules/transcripts/figures_after_the_gate.txt`, seen to fail without the fix.
