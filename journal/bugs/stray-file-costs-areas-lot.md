# stray-file-costs-areas-lot

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** A `README.txt` or `profiles@18.csv.tmp` in a tar file got 422 for all of that area's documents.
- **Cause:** The pool had its own short list of names to pass over.
- **Fix:** The area passes over what its folder would ignore, by the folder's own rule, since only it knows its network's name. An unknown `.csv` or `.toml` gets a 422 of its own, since it may be a typing error. A path into another folder is still refused.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/stray-file-costs-areas-lot.py`.
