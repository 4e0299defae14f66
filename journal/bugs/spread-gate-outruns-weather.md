# spread-gate-outruns-weather

State: fixed. Rank 3.

- **Found by:** CI, in `hosts_that_share_only_a_start_time_play_a_storm`. The same steps showed it in one of 24 runs at once.
- **How it showed:** A `ready` gate closed 45 ms after the weather, with the areas that got it on fallback.
- **Cause:** Where hosts share a folder, the conductor could read the areas' status files. It had not given the documents itself, so it waited for no revision, and took the old summaries for answers.
- **Fix:** It asks the registry about any area that runs on another host.
- **Test:** That test, which shows it only by chance.
