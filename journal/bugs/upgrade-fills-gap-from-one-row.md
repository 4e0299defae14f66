# upgrade-fills-gap-from-one-row

State: fixed. Rank 1.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** A gap from before the upgrade was filled in batches. The period at a batch's edge was paid 0.01 for 3.98.
- **Cause:** Log version 6's rule filled such a gap, once only, from whatever rows came first.
- **Fix:** That rule keeps only the periods that have a sum. The archive keeps every row, and a statement joins those of a reopened period
  ([the design](../meter-readings.md)).
- **Cost:** The archive holds each reading, and a statement reads those around a reopened period.
- **Test:** `a_gap_from_before_an_upgrade_is_filled_from_all_its_rows` in `crates/ledger/tests/rules/accounts/joins.rs`, which failed
  without the fix. The tester's script needs 0.4.0, and holds now.
