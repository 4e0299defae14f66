# raw-vsc-end-off-still-carries

State: fixed. Rank 1.

- **Found by:** a model tester, on the rewritten converter. No release has it.
- **How it showed:** A link with one converter out of service carried 300 MW in the schedule.
- **Cause:** Neither the importer nor the converter read a TYPE of 0.
- **Fix:** Such a converter, or one on a dead bus, is disconnected.
- **Cost:** None.
- **Test:** `test_a_raw_converter_that_is_out_of_service_carries_nothing` in `tools/convert/test_sources.py`, which failed without the fix.
