# lost-tap-changer-keeps-supply

State: fixed. Rank 2.

- **Found by:** a model, by reading.
- **How it showed:** It was not run. A running area would take a network file whose substation no longer changes taps under load. Its band was then the high side's, but the scheduler kept only the wider stated supply.
- **Cause:** A stated supply is taken to mean that some tap changer keeps the band, [perhaps outside the file](fixed-taps-band-not-kept.md).
- **Fix:** Such a file has [lost a limit](lost-ratings-go-unnoticed.md), and is refused unless `regulated_substation = false`.
- **Cost:** None.
- **Test:** `a_substation_that_loses_its_tap_changer_has_lost_a_limit` in `crates/grid/tests/inputs/taps.rs`.
