# rooftops-refuse-area

State: open. Rank 2.

- **Found by:** a model developer, who held each refusal of 500 generated areas against an optimal power flow. They had 100 to 1,500 buses and a solar error of 15%, and 30 to 90% of their rooftops were fixed.
- **How it showed:** 23 were refused. The referee's Ipopt model sought the dispatch with most room under the errors, with stores free and plants turned down.

  | areas | what it found | now |
  | --- | --- | --- |
  | 15 | Some period passes a limit by 0.004 pu or 1% at least. The search is local, so that is no proof | Refused |
  | 2 | A pole transformer has 1 to 2% to spare, if the plants keep its voltage up | Certified |
  | 1 | A line has 2% to spare in its worst period, with the stores' help | Certified |
  | 2 | A rating has 0.4% to spare, with the stores on plan | **Refused** |
  | 1 | The voltages have 0.003 pu to spare, with the stores charging evenly for 15 periods | **Refused** |
  | 1 | The voltages have 0.008 pu or more to spare with the stores' help. The last resort finds a day of centres, but no summary | **Refused** |
  | 1 | Each period that was tried has room with the stores free. Their energy may not last | Refused, perhaps rightly |

  0.5.0, which kept no room for more sun, certified all seven of the last eight that it was given.
- **Cause:** The search leaves an estimated reserve at each limit, and that was wrong both ways. At a rating it counted only the part of a surplus that would pass it, so a centre seemed to have room and wasn't judged.
  Elsewhere it is about a third too high, so the search breaks a voltage limit to relieve a rating. What is left is too near a limit [for the proof](narrow-room-refused.md), or for the search.
- **Fix:** In part. A surplus counts in full wherever it could load a branch. Periods that are refused for the errors alone are tried again with 0.85 and 0.7 of the reserves. No proof changed.
- **Cost:** A refusal for the stated errors takes up to three searches for each one before. Of 112 such areas that had sets, none changed in size by over 0.7%, and together they took 36 CPU s where they had taken 39.
  An area that is newly certified may have a small set in its tightest periods.
- **Tried:** Comparison networks as a last resort, which mended none. See [that account](narrow-room-refused.md).
- **Test:** `tests/bugs/certify/rooftops-refuse-area.py`, which failed without the fix. With `--narrow` it is an expected failure.
