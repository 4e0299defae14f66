# accept-installs-expired-certificate

State: fixed. Rank 3.

- **Found by:** a model tester, on `11e6b3f`, as a lead with no script.
- **How it showed:** `admin accept` put an expired certificate and its key in place of working ones, and exited 0. That locks the process out.
- **Cause:** It checked the signer, the identity and the key, but not the date.
- **Fix:** It refuses one that has expired. The request stays, so that it can be signed again.
- **Cost:** A machine whose clock is past a new certificate's end must be set first.
- **Test:** `an_answer_that_is_not_valid_now_replaces_no_working_key`, in `crates/protocol/tests/tls.rs`, failed before the fix.
