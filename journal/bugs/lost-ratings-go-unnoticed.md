# lost-ratings-go-unnoticed

State: fixed. Rank 1.

- **Found by:** a model tester, on the real programs of 0.3.0.
- **How it showed:** A running area took a network with every rating 0, and then put 3.6 MVA on a spur of 1.5.
- **Cause:** Only `validate` and the other commands gave warnings about a generous set.
- **Fix:** A network that has lost limits is refused. Whatever may make a set generous is a warning in the status, and an alarm in the registry.
- **Cost:** A loss that is meant needs a file of another name. An area whose files leave a limit open has a standing alarm.
- **Test:** `a_network_that_has_lost_its_ratings_is_refused_and_under_another_name_has_an_alarm` in `crates/area/src/runner/tests/networks.rs`.
