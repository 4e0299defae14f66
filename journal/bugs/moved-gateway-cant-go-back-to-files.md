# moved-gateway-cant-go-back-to-files

State: open. Rank 3.

- **Found by:** a model tester, trying the fix of `takeover-forgets-lost-master`, which brought it.
- **How it showed:** A gateway that had had a master was run once with its outputs unused, on a new `state` folder. The plant then followed the output files, and the next schedule failed.
- **Cause:** Only a gateway with the same host name and `state` path can tell the area that its plant no longer follows a master (`masters.rs`).
- **Fix:** Not tried, for lack of time. The fix that brought it stays, since that bug was worse.
- **Cost:** None yet.
- **Test:** `tests/bugs/gateway/moved-gateway-cant-go-back-to-files.py`, an expected failure. Its control also failed in one of five runs, on busy cores. The cause is unknown, and may be its fixed waits.
