# sftp-retry-spoils-waiting-document

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A feed ran the SFTP recipe again, and the area started during that upload. It refused the half file, and the whole one then got 409.
- **Cause:** The first try's marker vouched for any bytes.
- **Fix:** A marker doesn't count for a document that was written after it, by both the date of writing and that of the last change. So `put -p` and a restore do no harm. Such a document counts as refused once it has stood for 10 s.
- **Cost:** None.
- **Test:** `a_retry_that_is_under_way_is_not_taken_under_the_first_trys_marker`, and `tests/bugs/deliveries/sftp-retry-spoils-waiting-document.py`.
