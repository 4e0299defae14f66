# late-forecast-read-in-later-unit

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A forecast in the old unit came after a load had been restated. The running period's load was halved, and the line was at 160%.
- **Cause:** A forecast counted as written for whatever model had arrived before it.
- **Fix:** Its figures come from [its basis](../document-contexts.md), and a late one has the basis of the revision below (`inputs/scales.rs`). Markers' dates still order a forecast and a model that are found in one look, unless the forecast is late. A record that is rebuilt finds its dropped rows' figures in the same way, where it used to hold.
- **Cost:** An old model stays on disk while a forecast for it counts.
- **Test:** `a_late_forecast_means_the_megawatts_that_it_would_in_order`, `a_late_forecast_is_for_the_model_of_the_revision_below`, and `tests/bugs/deliveries/late-forecast-read-in-later-unit.py`.
