# late-forecast-adds-no-rows

State: fixed. Rank 2.

- **Found by:** reading the schedulers' deliveries. A model then wrote the tests.
- **How it showed:** Forecast 2 waited at a scheduler that was cut off, and forecast 3, which starts a period later, went to the other. The first period then had forecast 1's load. In order it has forecast 2's. A restored registry does the same, since it gets back only the last forecast.
- **Cause:** Dropped rows come from the registry's history, and the registry takes no revision below the one that stands.
- **Fix:** A scheduler delivers such a forecast as a *late* file. The ledger lists it beside the one that stands, and the search for dropped rows merges those lists with the history by revision. Each scheduler keeps in its `state` the forecasts that have a row which no higher one has, and delivers as late any that the registry lacks.
- **Bounds:** 128 late files for each file that stands, and 128 kept forecasts, the highest in both cases. A rolling forecast needs two.
- **Rejected:** To deliver the lower forecast as an amendment, and then the higher one again. A gate between the two would use the lower. To deliver a merged file was rejected too, since a revision would then have bytes that its sender never sent, and would take the number of a person's correction.
- **Also rejected:** A list of every forecast that counts in each version of the inputs. It would add up to 4 kB to the record of every meter reading, and older schedules would still need the search.
- **A wrong guess:** That a scheduler needs to keep only the documents which it retires. Its last accepted one is lost too, if the other scheduler gives a restored registry a higher one first. Seed 3 found that.
- **Test:** `crates/scheduler/src/deliveries/histories/forecasts.rs`. Its two former expected failures pass, and seeded histories shuffle forecasts through cuts, stops and restores.
