# standby-waits-for-limping-scheduler

State: fixed. Rank 2.

- **Found by:** `bench/limping.py`, which a model wrote.
- **How it showed:** Two schedulers shared their cores, and the active one ran for 3 ms in each 100. With 24 areas the results took 5.7 s, where the first gate's took 0.8.
- **Cause:** Such a standby waits up to 10 s while the active one is alive, so as not to slow it. A starved one still sends its pings, and so does one on a thin link.
- **Fix:** The active one lets go of the cores' lock once three of its 20 ms looks in a row have taken 60 ms, or once summaries have been owed for a second on end. The standby then solves too. A shorter fixed wait would have started a second solve in every slow cycle.
- **Cost:** On a machine so overloaded that the active one's timers are late, both solve.
- **Test:** `a_scheduler_limps_while_it_is_starved_or_behind_but_not_for_one_hitch`, and `bench/limping.py`.
