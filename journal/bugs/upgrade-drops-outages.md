# upgrade-drops-outages

State: fixed. Rank 1.

- **Found by:** a model tester, on `11e6b3f`, who followed the changelog on live exchanges of 0.1.0 and 0.2.0.
- **How it showed:** Step 6 said to put in the files from step 2. The tester put in that whole folder, which had no `outages.csv`, or an older one. The next cycle passed on a battery that was out, with a line at 119% and no alarm.
- **Cause:** The steps didn't say which files to put in. The guard against a list that goes missing over a restart reads `state/in-force`, which neither old release wrote.
- **First fix:** Step 6 names the live files to keep. The program is unchanged: it can't tell an older list from a delivery, and on an old `state` it has no record of the list. So an operator who replaces the whole folder at that one start still loses the outages.
- **Its cost:** None.
- **Test:** None in CI, which has no old program. The tester's script holds when it follows the new step, which is its control.
- **Shown again** by a model tester, on `7cef2689`: At an upgrade from 0.2.0, the folder was replaced by one with no `outages.csv`: 124%. That state has no copy of its inputs.
- **Fix:** Its last proof says whether each list had rows. With no archive it doesn't, so a folder that is newer than the proof must have both lists.
- **Cost:** Such an area holds until it gets the list, or its header.
- **Test:** `tests/bugs/deliveries/upgrade-drops-outages.py`.
