# late-news-undoes-set-feeder

State: fixed. Rank 1.

- **Found by:** a model tester, on `33974ee`. Another found `set-feeder-keeps-old-charge`, which has the same cause.
- **How it showed:** After `admin set-feeder` without a time, older news moved the tie back with no dispute. And a battery's reading from
  before that switch still counted.
- **Cause:** The order left the tie's time of switching as it was, or moved it back.
- **Fix:** It sets that time to the present, where the exchange keeps real time or is live and behind.
- **Cost:** After any such order, the section's batteries are idle until they are read again. A trial that is dated far from today has no
  present, and keeps the old rule.
- **Test:** `crates/ledger/tests/rules/transcripts/administered_ties.txt`, seen to fail without the fix.
