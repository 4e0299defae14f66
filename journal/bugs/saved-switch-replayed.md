# saved-switch-replayed

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After a power cut or a rollback, an area reported an old switch again, which undid a later one and stopped its
  neighbour.
- **Cause:** The registry knew only each area's last report.
- **Fix:** It keeps each tie's last 32 reports, and a known one does nothing. The area also syncs `ties.csv` when it first sees it.
- **Cost:** Log version 5. A view holds up to 32 reports for each tie.
- **Test:** `a_restart_with_saved_switches_costs_no_result_and_replays_none` in `crates/area/tests/ties`, seen to fail on `0e0760a`.
