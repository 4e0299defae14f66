# unwritable-outputs-go-unbooked

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** `outputs` was read-only for eight minutes, and the plant followed its old rows. The next pass overdrew the battery by
  0.135 MWh.
- **Cause:** A failed write was taken to have removed the file.
- **Fix:** A writing says which files it could neither replace nor remove. The API and gateways then give a hold, so the stores are booked
  with a spread that holds both. An earlier process's stuck file is a gap. `GET /running` no longer serves such a file.
- **Cost:** Stores offer less until they are read.
- **Test:** `rows_that_can_be_neither_replaced_nor_removed_stay_booked` in `crates/area/src/runner/tests/accounts.rs` failed without the
  fix.
