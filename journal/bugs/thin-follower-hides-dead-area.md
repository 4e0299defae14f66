# thin-follower-hides-dead-area

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** With one follower behind the log on a link of 240 kbit/s, a dead area was found silent after 93 s in place of 60, and its summary was scheduled.
- **Cause:** Each round of the roll waited 3 s for that follower, and counted for only 2.
- **Fix:** A round ends on time once a majority has answered. A slower call stays under way, and its notes count when they come.
- **Cost:** None.
- **Test:** `tests/bugs/serving/thin-follower-hides-dead-area.py`.
