# revoke-padded-serial

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `Revoke` acknowledged a serial number with a leading zero, and revoked nothing.
- **Cause:** Serial numbers were compared as text, and any text was taken.
- **Fix:** The API reads hex of either case, with leading zeros or colons, and refuses anything else. Padded numbers that are already in a ledger now deny their holders too.
- **Cost:** None.
- **Test:** `a_serial_number_is_revoked_however_it_is_written_or_else_the_order_is_refused` in `crates/registry/tests/api/access.rs`. The Rust test failed with the fix taken out.
