# repeated-row-dies-with-standby

State: fixed. Rank 1.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** The standby alone got a wrong mean. The right row was sent to the active copy again, and then an ordinary reading. The standby died 5 s later, and the period was paid 0 in place of 4.
- **Cause:** While a pair was in step, a copy left a repeated row to the other, and forgot it with the next file.
- **Fix:** A copy remembers when each row was last repeated, and takes it with that time once a file comes without it, in step or not.
- **Cost:** A feed that repeats its rows has each sent twice, and archived twice. A growing file's go again when it starts afresh.
- **Test:** `a_repeated_row_counts_though_the_other_copy_never_passes_it_on`, and `tests/bugs/payments/repeated-row-dies-with-standby.py`. The script failed without the fix.
