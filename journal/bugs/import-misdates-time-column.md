# import-misdates-time-column

State: fixed. Rank 2.

- **Found by:** a model tester, on `f5d75711`.
- **How it showed:** A peak at 12:00 UTC was imported at 14:00, 10:00 or 09:00, with no warning.
- **Cause:** A `time` column overruled the index, was German in one spelling, and was ignored in others.
- **Fix:** Only SimBench's times are German. An offset decides between column and index, and otherwise they must agree. A column that can't be read is refused.
- **Cost:** A SimBench table that was copied into a controller is now UTC, as the manual says.
- **Test:** `a_column_of_times_is_utc_however_it_is_written_or_else_is_refused`, and `tests/bugs/inputs/import-misdates-time-column.py`, which fails on `f5d75711`.
