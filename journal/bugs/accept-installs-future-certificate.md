# accept-installs-future-certificate

State: fixed. Rank 3.

- **Found by:** a model tester, on the fix of [accept-installs-expired-certificate](accept-installs-expired-certificate.md). 0.2.0 has it too.
- **How it showed:** With the authority's clock three days fast, `admin accept` replaced a working key by one that no replica took yet.
- **Cause:** That fix checked only the certificate's end.
- **Fix:** It checks the start too.
- **Cost:** A machine whose clock is over a day behind the authority's must be set first.
- **Test:** `an_answer_that_is_not_valid_now_replaces_no_working_key`, in `crates/protocol/tests/tls.rs`, failed before the fix.
