# appended-crl-is-ignored

State: open. Rank 2.

- **Found by:** a model tester, on `4b42f009`.
- **How it showed:** A revoked master was served, and `--check` was clean. The list was in DER, or was appended to a file with no last newline.
- **Cause:** By reading, `pem_file_iter` in the gateway's `revoked.rs` skips both.
- **Fix:** Not tried.
- **Cost:** None yet.
- **Test:** `tests/bugs/gateway/appended-crl-is-ignored.py`, an expected failure.
