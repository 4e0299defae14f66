# refreeze-drops-late-alarm

State: fixed. Rank 2.

- **Found by:** a model tester, by reading. A model developer showed it in the ledger's transcripts.
- **How it showed:** A late schedule that lacked a delivery from after its gate was published with no alarm, if a refreeze had refused its first offer.
- **Cause:** The first offer used up the count of deliveries, and the alarm depended on that count.
- **Fix:** The alarm depends only on the versions.
- **Cost:** None.
- **Test:** The end of the transcript `promise_8_inputs.txt`, which fails without the fix.
