# dispatch-misses-mixed-capacitors

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After a change of forecast, `dispatch` wrote outputs that loaded a line to 110% with one capacitor on and one off.
- **Cause:** Once the summary's proof had lapsed, power flows judged only two corners: all at the bottom, and all at the top.
- **Fix:** `dispatch` and a running area [prove afresh](../outputs-proved-afresh.md) each period that the summary's proof no longer covers. Mending leaves the room for that.
- **Cost:** A proof for each changed period of an area with capacitors or regulators.
- **Test:** Its script, which failed without the fix, and `outputs_for_new_input_hold_at_every_step_of_each_capacitor` in `crates/summariser/tests/summaries/false_passes.rs`.
