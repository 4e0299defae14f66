# read-only-folder-forgets-tie

State: fixed. Rank 1.

- **Found by:** a model tester, on `c118aa5a`.
- **How it showed:** An area that couldn't write in its input folder reported two ties' switches in two files. After a restore the first was lost, and the area passed with a line at 125%.
- **Cause:** A failure to write `ties.earlier.csv` was ignored.
- **Fix:** Such switches are kept in `keys/past-1.json`, which a restore leaves, and are reported again like other receipts. The first fix left out the present file's own rows, and another tester lost one by emptying that file.
- **Since documents:** Switches are in `kept`, which must be writable. The script now closes the rest of the folder after the first start.
- **Cost:** One small file. An area that can write neither folder only logs that.
- **Test:** `tests/bugs/orders/restore-forgets-earlier-tie.py --read-only`, also with `--emptied`, which fails on `c118aa5a`.
