# sliding-file-erases-own-rows

State: fixed. Rank 1.

- **Found by:** a model tester, trying the fix of `fraction-spoils-whole-period`. No release has it.
- **How it showed:** A feed sent its last 20 minutes each time, with dates to the millisecond. The area restarted while a paid period slid out of the file, and that period lost its first rows.
- **Cause:** A repeated row is accepted anew when it leaves the file, and so was the period's mark. The rows with fractions would have followed one by one, but the restart forgot that they were repeats. The mark then replaced them, as it does older samples.
- **Fix:** A repeated row that restates a period takes its file's rows with fractions along, at the same time and in the same save, as a new one already did.
- **Cost:** Such rows are sent once more.
- **Test:** `a_sliding_file_keeps_its_rows_with_fractions_through_a_restart` and `tests/bugs/payments/sliding-file-erases-own-rows.py`. Both failed without the fix.
