# new-machine-joins-listed-trial

State: open. Rank 1.

- **Found by:** a model developer, by reading, while fixing [wiped-replica-joins-trial](wiped-replica-joins-trial.md).
- **How it showed:** Spares run on with a trial of 3, 4 and 5. Live replica 3 starts with neither state nor landmark, its config lists all five, and 1 and 2 are silent. It joins the trial. Only the joining rule was run.
- **Cause:** The answers are those of a cluster in which 4 and 5 have replaced 1 and 2.
- **Fix:** None. To wait for most of the config would also keep out a new machine of three whose config lists two idle spares, or one replica that has left.
- **Cost:** None.
- **Test:** `a_new_machine_joins_no_trial_whose_spares_its_config_lists` in `crates/registry/src/rule/tests.rs`. It is an expected failure.
