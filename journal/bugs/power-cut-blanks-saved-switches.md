# power-cut-blanks-saved-switches

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A power cut left `ties.saved.csv` empty, and the area had no summary until someone deleted it.
- **Cause:** The area renamed a file that nobody had synced, and took its own receipt for a description of the network.
- **Fix:** It syncs the file first, and a blank receipt counts as none.
- **Cost:** A sync for each delivery.
- **Test:** `a_receipt_that_a_power_cut_blanked_costs_nothing` in `crates/area/tests/ties`, seen to fail on `0e0760a`.
