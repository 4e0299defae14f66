# restore-forgets-earlier-tie

State: fixed. Rank 1.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** An area reported two ties in two files. After a restore it repeated only the second, and passed a schedule with its line at 125%.
- **Cause:** Each `ties.csv` was renamed over the last receipt.
- **Fix:** The other ties' last switches are first written to `ties.earlier.csv`. Merging them into the receipt would lose the rows of a writer that still has it open.
- **Cost:** One more file in the input folder. Where the area can't write there, `ties.csv` must hold each tie's last switch, as the manual says.
- **Test:** `tests/bugs/orders/restore-forgets-earlier-tie.py`, which fails on `215113ca`.
