# upgraded-area-drops-late-rows

State: fixed. Rank 1.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** An area of 0.4.0 sent 5 of a period's rows, and the other 10 after its upgrade. The 10 alone made the mean.
- **Cause:** A closed period took the mean of the most rows that one call had.
- **Fix:** The archive keeps every row, and a statement joins those of a reopened period ([the design](../meter-readings.md)).
- **Cost:** The archive holds each reading, and a statement reads those around a reopened period.
- **Test:** `the_parts_of_a_closed_period_are_joined` in `crates/ledger/tests/rules/accounts/joins.rs`, which failed without the fix. The
  tester's script needs 0.4.0, and holds now.
