# late-echo-flips-tie

State: fixed. Rank 1.

- **Found by:** a model tester.
- **How it showed:** With dates by the minute, a tie switched there and back within one. The neighbour's late reports of the same two left the wrong feeder, with no dispute.
- **Cause:** The ledger guessed, from who had reported the last switch, whether a report with its date was a repeat.
- **Fix:** It no longer guesses. Each neighbour reports in order, so the last switch is one of their last words. If both have that date, the tie is disputed
  while they differ. An echo is therefore kept as its sender's last word, though it makes no summary stale. A first version took an old replay for news where a fast clock
  made two dates meet, which the seeded test showed. It also dropped a look-alike switch that a meter had seen, which the tester's fuzzer showed.
- **Cost:** Switches that share a date can dispute a tie, until the other neighbour agrees, a later switch comes or an administrator settles it. An echo is a log entry.
  The fuzzer's 160 histories with shared dates ended with no wrong feeder or fallback, and 25 disputes. With distinct dates it gave 6.
- **Test:** `crates/ledger/tests/rules/transcripts/shared_dates.txt` and `switches_that_share_a_date_leave_the_true_feeder_or_a_dispute`, seen to fail with the fix taken out.
  The transcript stops at its first wrong line, so its later cases were not seen to fail one by one.
