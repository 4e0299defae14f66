# dropped-row-keeps-old-unit

State: fixed. Rank 1.

- **Found by:** a model, by reading.
- **How it showed:** A scheduler's case restated a load fourfold, and its next forecast quartered the profile. That forecast had dropped the cycle's first row, so the row came from the one before, and the load was scheduled at four times its size.
- **Cause:** `Rows::fill` took earlier forecasts' figures as they were.
- **Fix:** If the case has changed since an earlier forecast came, each profile's scaled MW are compared. Its rows are restated if the profile has changed more nearly by the inverse than not at all.
- **Cost:** In a cycle that takes rows from before a new case, the earlier case is fetched and read once.
- **Test:** `a_dropped_row_follows_a_case_only_if_the_forecast_was_restated_with_that`.
