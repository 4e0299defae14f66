# large-equivalent-refused

State: fixed. Rank 3.

- **Found by:** a model tester, on the rewritten converter. No release has it.
- **How it showed:** A neighbour's equivalent of over 9,999 MW couldn't be converted.
- **Cause:** `costs.csv` took any such figure for the placeholder.
- **Fix:** Only 9999 itself is.
- **Cost:** None.
- **Test:** `a_plant_may_be_larger_than_the_placeholder` in `tools/convert/test_sources.py`, which failed without the fix.
