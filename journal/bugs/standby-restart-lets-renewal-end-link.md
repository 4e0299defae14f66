# standby-restart-lets-renewal-end-link

State: fixed. Rank 2.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** A standby of 0.4.0 was down for a minute. The active copy renewed meanwhile, and their link never came back.
- **Cause:** The refusal asked only whether a standby was there at that moment.
- **Fix:** That of [renewal-cuts-off-old-gateway](renewal-cuts-off-old-gateway.md).
- **Cost:** The same.
- **Test:** That bug's Rust test, and `tests/bugs/cluster/standby-restart-lets-renewal-end-link.py`, which fails on `c7389557`.
- **Since 0.6.0:** Programs of 0.4.0 are not served, so the fix and its tests are gone.
