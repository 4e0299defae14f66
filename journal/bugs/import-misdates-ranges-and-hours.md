# import-misdates-ranges-and-hours

State: fixed. Rank 1.

- **Found by:** a model tester, trying the fix of `import-refuses-time-ranges`.
- **How it showed:** A series labelled `2027-06-01 12:00-12:15` was stretched to twice its length. Labels such as `12 Uhr` are `import-squeezes-hour-labels`.
- **Cause:** Each label was read alone, and a range's end after a date was taken for an offset from UTC.
- **Fix:** The whole column or index decides. Ranges keep their length while their ends move, and an offset moves only by summer time's hour. If both fit, or neither, it is refused.
- **Cost:** A single or daily label such as `2027-06-01 00:00-05:00` is refused. With seconds before the offset, as pandas writes it, it is read.
- **Test:** `a_column_of_times_is_utc_however_it_is_written_or_else_is_refused` and `tests/bugs/inputs/import-misdates-ranges-and-hours.py`. Both failed without the fix.
