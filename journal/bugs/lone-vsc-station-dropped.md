# lone-vsc-station-dropped

State: fixed. Rank 2.

- **Found by:** a model tester, on the rewritten converter. No release has it.
- **How it showed:** A station whose other end was off gave no reactive power.
- **Cause:** It existed only as an end of a DC line that was out.
- **Fix:** It becomes a generator with no P.
- **Cost:** None.
- **Test:** `a_vsc_station_whose_other_end_is_off_still_gives_reactive_power` in `tools/convert/test_sources.py`, which failed without the fix.
