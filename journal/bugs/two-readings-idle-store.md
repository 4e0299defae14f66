# two-readings-idle-store

State: fixed. Rank 3.

- **Found by:** a model, whose sample `charge.csv` had two dated readings of one battery, as a historian's export would.
- **How it showed:** The file got 200, and the battery stayed idle with the warning "it repeats an earlier row". The manual says that the latest reading counts.
- **Cause:** Any second row for a store counted as a bad row.
- **Fix:** The latest counts. A bad row among them still idles the store, and so does a second row with the date of the latest so far.
- **Cost:** None.
- **Test:** `of_a_stores_rows_in_one_file_the_latest_counts` in `crates/area`, seen to fail without the fix.
