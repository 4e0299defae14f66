# import-refuses-time-ranges

State: open. Rank 3.

- **Found by:** a model tester, on `4b42f009`.
- **How it showed:** `import` refuses a frame with a plain index and a `time` column such as `00:00-00:15`, which `f5d75711` dated rightly.
- **Cause:** The fix of `import-misdates-time-column` refuses a column that it can't read.
- **Fix:** Not tried.
- **Cost:** None yet.
- **Test:** None yet.
