# mat-drops-bus-names

State: fixed. Rank 1.

- **Found by:** a model tester, on `f5d75711`.
- **How it showed:** Two buses on like spurs traded numbers. The scheduler took the new case, and the area loaded a line to 130%.
- **Cause:** The converter wrote no `mpc.bus_name`, by which the scheduler knows buses.
- **Fix:** It writes them for `.mat` and RAW, whose numbers come from the source. The others keep theirs in `buses.csv`.
- **Cost:** None.
- **Test:** `test_a_mat_file_keeps_its_buses_names` and `test_a_raw_file_keeps_its_buses_names` in `tools/convert/test_sources.py`. Seen to fail without the fix.
