# tar-litter-costs-area

State: fixed. Rank 3.

- **Found by:** a model tester, on `b8e59035`.
- **How it showed:** A bulk delivery took files such as `._meter@1.csv` and markers for documents, which cost their area its entries. Whatever followed a tar file's end was dropped with no error.
- **Cause:** Every entry counted, and nothing looked past the first end mark.
- **Fix:** Entries that the folder would ignore are passed over. A tar file that goes on after its end gets 400.
- **Cost:** None.
- **Test:** `a_tar_file_is_split_by_area_and_one_that_is_cut_anywhere_delivers_nothing`.
