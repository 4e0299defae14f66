# forecast-in-kw-redispatches-grid

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** An area of 3 MW got a forecast in kW. It fell back, but declared a miss of 50 MVA, and the scheduler moved a plant by 54 MW to keep room for it.
- **Cause:** The area declared the drift of the last day that it had studied, even one that it had just found impossible.
- **Fix:** It declares that of the last day that it certified. One that has grown by a quarter goes ahead of the summary, and doesn't wait for the next reading. The registry [cuts any figure](one-declared-drift-stops-all.md) to the connection.
- **Cost:** An area that has certified nothing since it was enrolled declares no drift, so the scheduler guesses it from the exchange. A summary whose drift has grown costs one more write.
- **Test:** `tests/bugs/schedules/forecast-in-kw-redispatches-grid.py`.
