# same-numbers-outrank-live

State: open. Rank 1.

- **Found by:** a developer (a model), by reading.
- **How it showed:** At an upgrade from 0.2.0 or earlier, one replica has the disk of a test cluster with the very same numbers and a longer log. The others entered that cluster, and so would have copied its log over their own.
- **Cause:** Such logs have no identity, so a replica trusts the best one if it knows the holder's number.
- **Fix:** A log that gives a member another address is followed only if a majority's logs agree with it. Otherwise the replica waits, and names both.
- **Cost:** A test cluster of those releases that also had the same addresses still can't be told apart: nothing in its log differs in kind. The backup that the upgrade begins with covers that.
- **Test:** `an_unnamed_log_with_the_same_numbers_at_other_addresses_needs_a_majority_behind_it` in `crates/registry/src/rule/census_tests.rs`, seen to fail without the fix.
- **Reopened:** Model testers showed on `7cef2689` that the fix left a case. Its script of this name in `tests/bugs` is an expected failure.
