# import-refuses-time-ranges

State: fixed. Rank 3.

- **Found by:** a model tester, on `4b42f009`.
- **How it showed:** `import` refuses a frame with a plain index and a `time` column such as `00:00-00:15`, which `f5d75711` dated rightly.
- **Cause:** The fix of `import-misdates-time-column` refuses a column that it can't read.
- **Fix:** A range of clocks or of dates counts by its start. Twelve-hour clocks are read, and a column of names such as `t0001` is passed over.
- **Cost:** None. A column that may hold dates in an unknown form, such as `6/1/27`, is still refused.
- **Test:** `a_column_of_ranges_clocks_or_names_leaves_the_rows_in_steps`. What we saw fail without the fix was `import` itself, on such a frame.
