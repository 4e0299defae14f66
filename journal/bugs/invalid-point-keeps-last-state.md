# invalid-point-keeps-last-state

State: fixed. Rank 1.

- **Found by:** the manual admitted it, and a model tester showed it on `3027a093`.
- **How it showed:** An hour after a breaker's point turned invalid, the area still passed, and valid outputs put a line at 125%.
- **Cause:** A last good state was believed for ever.
- **Fix:** It lapses after `max_age.meter_s`, and the area holds until the point is valid or a row comes. A point that a gateway vouches for never lapses, and one whose branch is known to be open stops nothing. Ties and outages lapse too. See [latest-good-state](../latest-good-state.md).
- **Cost:** A point that is invalid for half an hour stops its area. Within that time a trip still goes unseen.
- **Test:** `tests/bugs/gateway/invalid-point-keeps-last-state.py`, which fails on 0.6.0, `an_invalid_point_lapses_until_it_is_valid_or_a_row_that_is_not_stale_comes`, and the gateway's seeded `tests/switchyard`.
