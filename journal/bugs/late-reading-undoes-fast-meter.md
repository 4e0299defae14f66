# late-reading-undoes-fast-meter

State: fixed. Rank 2.

- **Found by:** a model tester.
- **How it showed:** With a meter 2 s fast, a late retry of an older reading became the fallback.
- **Cause:** A reading that was dated ahead of its arrival, however little, could be replaced by any other from then on.
- **Fix:** It can be replaced by an earlier one only while it is still a minute or more ahead, which is [the area's rule](put-takes-older-reading.md) too.
- **Cost:** Once a fast clock is put right, its readings may be refused for up to a minute.
- **Test:** `crates/ledger/tests/rules/transcripts/readings.txt`, seen to fail with the fix taken out.
