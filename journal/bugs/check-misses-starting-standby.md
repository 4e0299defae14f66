# check-misses-starting-standby

State: fixed. Rank 3.

- **Found by:** CI, in two scripts of `tests/bugs/gateway`.
- **How it showed:** `gateway --check` said that `area.toml` was missing, just after a standby's first start.
- **Cause:** A standby moves its plain files into `kept` before it hears from the active copy that they count. Meanwhile an offline command found them in neither place.
- **Fix:** Such a command waits up to 10 s for a first start that is under way.
- **Test:** `gateway/successor-misses-point` and `gateway/paused-gateway-recloses-breaker`, which show it only by chance.
