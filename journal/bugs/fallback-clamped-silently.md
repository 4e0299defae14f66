# fallback-clamped-silently

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** 45 MW and a fed section of 20 were acknowledged under limits of 50, and published as 50.
- **Cause:** A declaration passed if any choice of sections would fit, and the sum was then clamped unseen.
- **Fix:** The sum with the sections that it feeds must fit. Where a switch or a neighbour's figure takes it past the limits, the area has a
  finding.
- **Cost:** Log version 5.
- **Test:** `crates/ledger/tests/rules/transcripts/readings.txt`. The file failed when its commands were given the rules of log version 4;
  it stops at its first wrong line, so later lines were not seen to fail one by one.
