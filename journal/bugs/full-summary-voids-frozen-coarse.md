# full-summary-voids-frozen-coarse

State: fixed. Rank 2.

- **Found by:** a model tester, in a national run of 0.6.0.
- **How it showed:** Seconds after a gate had frozen its coarse summary, an area withdrew it with no new input. Cycles were frozen again at 8 of 13 gates.
- **Cause:** The finished full summary took the coarse one's place as what readings are held against, though it was never sent. It was for older charges, and leaves less room.
- **Fix:** Readings are held against the coarse summary until the full one is saved, also if that fails. A full one that doesn't cover the newest reading is made again before it is sent.
- **Cost:** That takes up to three more warm runs.
- **Test:** `tests/bugs/serving/full-summary-voids-frozen-coarse.py`, which fails on 0.6.0. The national run was not repeated.
