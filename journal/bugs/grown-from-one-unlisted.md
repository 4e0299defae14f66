# grown-from-one-unlisted

State: fixed, but for `former-cluster-returns`. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** A cluster of one was grown to three, with no change to the first one's config. Rolled back, that one served alone and denied an acknowledged version.
- **Cause:** The fix of `grown-from-one-rolls-back` rests on the config, and `add-replica` doesn't check it.
- **Fix:** The landmark of `removed-replica-forks-grown`, which needs no change to any config.
- **Cost:** None more.
- **Test:** `a_founder_on_its_state_from_before_any_growth_waits_though_its_config_lists_no_other` in `crates/simulation/tests/scenarios/former_members.rs`, seen to fail without the fix, and the model with one founder.
