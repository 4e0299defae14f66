# manifest-with-bus-stops-area

State: fixed. Rank 2.

- **Found by:** a model tester, on `d048e761`. No release has it.
- **How it showed:** A JSON manifest with a key `bus` counted as a misnamed network, and the area held.
- **Cause:** That word alone was a mark of a network.
- **Fix:** It takes `vn_kv` too, which every table of buses has.
- **Cost:** None.
- **Test:** `tests/bugs/inputs/manifest-with-bus-stops-area.py`.
