# restart-proves-all-at-scale

State: open. Rank 3.

- **Found by:** `bench/cycles.py --restart`, which a model wrote.
- **How it showed:** With 380 areas, restarting every area took 17.6 to 18.3 s in three runs, as long as a storm. With 24, [all periods are reused](../proofs-after-a-restart.md).
- **Cause:** The benchmark had a `kill` for each area, and a drill waits for each process to be gone. In a run of 380 small areas every one took up all 96 periods, and the kills were spread over 25.0 of the restart's 25.9 s.
- **Fix:** A drill has the target `areas`, which strikes them all at once, and the benchmark uses that.
- **Test:** `every_area_can_be_killed_at_once_while_the_servers_go_on`.
- **Still open:** With the benchmark mended, restarting 380 areas [still takes](../figures-0.6.0.md) 1.12 to 1.25 times as long as a storm, where the aim is 0.25. That has not been profiled. Only the benchmark shows it, which is timed and so not in CI.
