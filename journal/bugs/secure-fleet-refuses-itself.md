# secure-fleet-refuses-itself

State: fixed. Rank 2.

- **Found by:** a model tester, on [the new rule for spare columns](../spare-columns.md). No release has it.
- **How it showed:** `drill` refused a fleet of `generate --secure`.
- **Cause:** Its `loads.csv` has a column `edition`.
- **Fix:** The generator writes `note_edition`, and `edition` is a label, for fleets that exist.
- **Cost:** None.
- **Test:** The drills of `secure::` in `crates/flexgate/tests/drill`.
