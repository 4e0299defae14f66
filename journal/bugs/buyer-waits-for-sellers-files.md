# buyer-waits-for-sellers-files

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** After a sale, the buyer's pair had no summary: "the other copy has had a newer one".
- **Cause:** The registry's note of the seller's inputs stayed.
- **Fix:** An enrolment under another operator clears it.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/buyer-waits-for-sellers-files.py`.
