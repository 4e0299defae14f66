# regulating-plant-gets-idle-target-q

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of `converted-plant-has-endless-q`.
- **How it showed:** A plant of 10 MW with no limits on Q was told 80 Mvar. With a `targetQ` of 0, a main plant lost all its Q.
- **Cause:** The fix took `targetQ` for the saved Q, but a plant that holds its voltage ignores that.
- **Fix:** The saved Q is that of the source's power flow, or a RAW file's `QG`.
- **Cost:** None.
- **Test:** `test_a_plant_that_holds_its_voltage_is_saved_with_its_solved_q` in `tools/convert/test_sources.py`. Seen to fail without the fix.
