# returning-unit-false-ramp-violation

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A unit that went from out to `Pmin`, or from a metered 0 MW to out, had a `ramp` violation of 170 MW.
- **Cause:** A published 0 meant "out" only for a unit with no profile, and a metered 0 never did.
- **Fix:** A published 0 means "out" wherever the unit's range excludes 0. A reading under `Pmin` counts as `Pmin` beside an outage.
- **Cost:** None.
- **Test:** Its script, also with `--metered`.
