# grown-from-one-rolls-back

State: fixed. Rank 1.

- **Found by:** a model tester, on `33974ee`.
- **How it showed:** A cluster was formed of one replica and grown to three. The first came back on its disk from before that, and served
  alone.
- **Cause:** Its log named one voter, so it asked no one.
- **Fix:** A lone voter waits for every replica that its config lists. My first rule kept newcomers waiting too.
  If that config lists none, or was rolled back too, nothing on the machine
  tells it from a cluster of one.
- **Cost:** A cluster of one doesn't start while its config lists a replica that is down.
- **Test:** `a_founder_on_its_disk_from_before_any_growth_waits_for_those_that_its_config_lists` in
  `crates/simulation/tests/scenarios/members.rs`, seen to fail without the fix.
