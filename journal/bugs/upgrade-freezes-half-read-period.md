# upgrade-freezes-half-read-period

State: fixed. Rank 2.

- **Found by:** a model tester.
- **How it showed:** A period had two of its readings under 0.4.0. After the upgrade, the rest got 200 but didn't count, so it paid 0.01 for 3.47. 0.4.0 has it too.
- **Cause:** Only sums are known of such periods, and they kept their mean.
- **Fix:** A sum gives way to rows that cover its whole period, once one of them was delivered after the upgrade. See [the design](../meter-readings.md#the-upgrade).
- **Cost:** A part of such a period still can't be joined with the sum, so it must be sent whole.
- **Test:** `a_sum_from_before_an_upgrade_gives_way_only_to_a_whole_new_delivery` in `crates/ledger/tests/rules/accounts/joins.rs`, and `tests/bugs/payments/upgrade-freezes-half-read-period.py`, which needs the program of 0.4.0.
