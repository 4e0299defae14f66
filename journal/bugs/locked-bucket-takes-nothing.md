# locked-bucket-takes-nothing

State: fixed. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** A mock of a bucket with Object Lock refused every write.
- **Cause:** Writes had no checksum header.
- **Fix:** Each has a SHA-256 checksum, for history and archives alike. A policy that requires encryption headers is met by `encryption` and `kms_key`.
- **Test:** `a_write_has_the_headers_that_a_buckets_rules_may_require`. The tester's script fails on 0.5.0. No real locked bucket was tried.
