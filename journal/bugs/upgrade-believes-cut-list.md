# upgrade-believes-cut-list

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** 0.5.0 had refused an `outages.csv` that was cut after its header. The upgrade put it in force, and the line went to 124%.
- **Cause:** Any file that differed from the one in force became revision 0.1, and the new release has no rule against a short list.
- **Fix:** A model or list that differs stays in the folder as a refused file, from the first moment on. So does a meter file whose last reading is older than the one in force.
- **Cost:** A model or list that came during the stop needs `flexgate deliver`.
- **Test:** `what_was_refused_or_missing_stays_so_until_it_is_delivered`, `a_meter_file_that_was_refused_as_old_outranks_no_correction`, and `tests/bugs/deliveries/upgrade-believes-cut-list.py`.
