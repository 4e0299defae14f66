# upgrade-pause-changes-mean

State: fixed. Rank 1.

- **Found by:** a model tester.
- **How it showed:** An upgrade took from minute 4 to 8 of a period. Minutes 1 to 3 dropped out of its mean, and it paid 4 for 3.21.
- **Cause:** The first fix of [upgrade-freezes-half-read-period](upgrade-freezes-half-read-period.md) compared the gap at the period's start with the longest between its rows, which was the pause.
- **Fix:** The rows must be evenly spaced, and the shortest step counts.
- **Cost:** A period with uneven rows must be sent with one in its first second.
- **Test:** `tests/bugs/payments/upgrade-pause-changes-mean.py`, and `the_rows_around_an_upgrades_pause_are_not_a_whole_period` in `crates/ledger/tests/rules/accounts/joins.rs`.
