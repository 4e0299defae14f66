# fixed-taps-band-not-kept

State: fixed. Rank 1.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** With fixed taps, the bus was scheduled outside the area's band, and the transformer carried 106%.
- **Cause:** The band was then the transmission bus's, but the scheduler was not asked to keep it.
- **Fix:** The terms give that band as the supply. The same case now loads the transformer to 99.3%.
- **A wrong guess:** A stated supply was first cut down to the band as well. That held every generated area to its band, though a tap changer above its file keeps that, and a lawful day got a 3.4 MVA overload. Only `regulated_substation = false` now overrules a stated range.
- **Cost:** A narrow band binds the transmission grid. With none stated, which only a trial allows, it is one voltage.
- **Test:** `an_area_on_a_transmission_bus_asks_for_its_band_as_its_supply` in `crates/agent/src/enrolment.rs`.
