# readded-tie-replays-switch

State: fixed. Rank 1.

- **Found by:** two model testers, on the new `remove-tie`.
- **How it showed:** A tie was removed and added again. At its next start an area reported the old switch in its `ties.saved.csv`, and the section went to the wrong feeder.
- **Cause:** The removal forgot the reports, and the new tie took a switch of any date for news.
- **Fix:** The ledger keeps the last reports of a removed tie that had switched, and hands them to the next of its name. That one counts as switched when it
  was added, so other old news disputes it. Not replaying the receipt would not do: a plant may deliver its last switch again at any time.
- **Cost:** A few bytes for each such tie. A battery behind a tie that is added again needs a new reading.
- **Test:** `crates/ledger/tests/rules/transcripts/removed_ties.txt`, seen to fail with the fix taken out. Both testers' scripts hold.
