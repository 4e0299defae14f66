# same-numbers-outrank-live

State: fixed. Rank 1.

- **Found by:** a developer (a model), by reading.
- **How it showed:** At an upgrade from 0.2.0 or earlier, one replica has the disk of a test cluster with the very same numbers and a longer log. The others entered that cluster, and so would have copied its log over their own.
- **Cause:** Such logs have no identity, so a replica trusts the best one if it knows the holder's number.
- **Fix:** A log that gives a member another address is followed only if a majority's logs agree with it. Otherwise the replica waits, and names both.
- **The second fix:** Model testers showed on `7cef2689` that a test cluster with the same addresses still won. The first account guessed that
  nothing tells the two apart, but the time of the first event does. Replicas with no minted identity now state it, and a log replaces one
  that began at another time only if a majority shares its own. Otherwise all wait, even under `force-join`, and name both replicas.
- **Cost:** Such a start reads a few pages. An operator must empty the stray disk. A copy of the live disks that ran on at the same addresses
  began with the same event, so this doesn't tell it from the live history. That was not tried.
- **Test:** `an_unnamed_log_with_the_same_numbers_at_other_addresses_needs_a_majority_behind_it` in `crates/registry/src/rule/census_tests.rs`
  and `tests/bugs/saved/same-numbers-outrank-live.py`, each seen to fail without its fix.
  `a_log_replaces_one_of_another_founding_only_with_a_majority_behind_it` in `crates/registry/src/rule/tests.rs` has more cases.
