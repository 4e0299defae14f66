# starved-leader-lingers

State: fixed. Rank 2.

- **Found by:** a model tester, in 2 of 19 drills of `generate --drill grey`. Another traced it on `3027a093`.
- **How it showed:** A leader that ran for 20 ms in each 200 kept the lead for over 25 s in six trials of six, and its `/health` passed. In the drills, healthy areas fell back.
- **Cause:** Each scout's echo was sent straight after an empty one. That one waited for the starved process's turn, so the scout's fell in the same turn, and was prompt.
- **Fix:** The scout's echo goes first. That alone gave 2.5, 8.1 and 2.5 s, probably since a pause of exactly a second kept in step with the turns. So the pause now varies too. Six trials then took 2.2 to 2.8 s.
- **Cost:** About a tenth more scouts.
- **Test:** `tests/bugs/serving/starved-leader-lingers.py`. The two drills, of seeds 7706 and 8801, were not run again.
