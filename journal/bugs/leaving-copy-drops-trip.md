# leaving-copy-drops-trip

State: fixed. Rank 1.

- **Found by:** a model developer, by reading, and then shown on a build of 0.7.0.
- **How it showed:** A breaker tripped while the active copy was cut off. Its machine and the gateway died, and the area got another standby. When the machine returned, its copy left, and the area went on with the breaker closed.
- **Cause:** Points went back only in a standby's answers to updates, and a copy that is not named gets none.
- **Fix:** A leaving copy's manifest has its points. The active copy merges them, and the old one stays until neither named copy would be moved by them, and both have saved them.
- **Test:** `tests/bugs/copies/leaving-copy-drops-trip.py`.
