# raw-plant-on-load-bus-runs

State: fixed. Rank 1.

- **Found by:** a model tester, on `f5d75711`.
- **How it showed:** A machine on a bus of type 1 was told 150 MW, which hid a line at 150%.
- **Cause:** The importer goes by the machine's `STAT` alone. PSS/E also needs a bus of type 2 or 3. That is from the tester's reading of its API text: nobody ran PSS/E.
- **Fix:** Such a machine is off, and the converter names it.
- **Cost:** A RAW file from a program that puts live PQ generators on such buses loses them, until the buses' type is 2.
- **Test:** `test_a_plant_on_a_load_bus_is_off` in `tools/convert/test_sources.py`. Seen to fail without the fix.
