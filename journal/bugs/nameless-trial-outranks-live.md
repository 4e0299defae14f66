# nameless-trial-outranks-live

State: open. Rank 1.

- **Found by:** a model developer, by reading, while fixing [trial-spares-stop-live](trial-spares-stop-live.md).
- **How it showed:** A release before 0.3.0 formed both the live cluster and a trial that shares a number with it. Spares start on the trial's state, within the live replicas' reach. If the
  trial's log has the higher term or is longer, a live replica takes it. Only the joining rule was run, and no real process.
- **Cause:** Those releases gave a cluster neither a name nor an era. The answers are those of a replica that slept while its two fellows were replaced.
- **Fix:** None. To wait whenever the best log lacks half of a config's replicas would stop every replica of three that missed one replacement. An upgraded cluster would have to agree on a name
  through its log, which was not tried.
- **Cost:** None.
- **Test:** `a_trial_that_an_earlier_release_formed_replaces_no_log_of_the_same_era` in `crates/registry/src/rule/tests.rs`. It is an expected failure.
