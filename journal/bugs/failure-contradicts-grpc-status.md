# failure-contradicts-grpc-status

State: fixed. Rank 2.

- **Found by:** a model tester, while the bugs of `0e0760a` were being fixed.
- **How it showed:** A Go client got `INTERNAL` in place of the registry's failures.
- **Cause:** The trailer `grpc-status-details-bin` held a bare `Failure`. Go's library reads it as a `google.rpc.Status`, found code 0 there, and took that for a contradiction.
- **Fix:** The trailer now begins with the status's code and text, and the `Failure` follows, so it reads as either. A plain `google.rpc.Status`, or a trailer of our own, would have broken every existing client: released areas would have repeated refused calls for ever. `prost` rejects the added code, so callers that use it, or name no library, get the bare `Failure`.
- **Cost:** Up to 1.4 kB more in a failure. For `invalid`, a strict parser of `google.rpc.Status` rejects the trailer, and Go's library then takes the header's code.
- **Test:** `test_a_failure_reads_as_the_standard_status_too` in `clients/python/test_client.py`, seen to fail without the fix. `grpcurl` got `INTERNAL` from `0e0760a`, and no longer does.
