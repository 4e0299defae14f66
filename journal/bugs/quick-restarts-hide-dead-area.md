# quick-restarts-hide-dead-area

State: fixed. Rank 2.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** The replicas were restarted within 2 s, 50 s after an area died. A gate 45 s later named its summary.
- **Cause:** The count of silence was only in memory, and was passed on once a second.
- **Fix:** Each replica saves it in `state/silences`, and starts from that. Waiting for the count before being healthy would not have covered a restart of all.
- **Cost:** A small write each second while some area is unheard. With an old disk, an area that has written nothing since can be found silent after 8 s unheard.
- **Test:** `tests/bugs/cluster/quick-restarts-hide-dead-area.py`, which fails on `c7389557`. CI runs it with `--all`.
