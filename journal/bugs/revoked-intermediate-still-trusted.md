# revoked-intermediate-still-trusted

State: fixed. Rank 2.

- **Found by:** a model tester.
- **How it showed:** A source under a revoked intermediate was accepted, if the intermediate was in the authority's file and the source sent only its own certificate. So was a master.
- **Cause:** Every certificate in that file was trusted, and only those that a peer sent were looked up in the lists.
- **Fix:** Only those certificates of the file are trusted that are neither revoked nor expired, nor certified only by such a one. Keys' IDs tell an authority from its successor of the same name.
- **Test:** `crates/gateway/src/tls/tests.rs`, and `tests/bugs/gateway/revoked-intermediate-still-trusted.py` for OpenSSL's files. The script fails on 0.5.0.
