# small-load-rise-withdraws-outputs

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** A forecast with 1% more load, of a stated 5%, made the rows `unscheduled`, or the result `failed`.
- **Cause:** Only what plants had lost was overlooked, though `miss` has the loads' error too.
- **Fix:** If nothing can make up for a foreseen change, the blends are aimed by the forecast that was proved, and their limits judged by the new one.
- **Cost:** A schedule that truly fails after a foreseen change is followed twice more.
- **Test:** `tests/bugs/outputs/small-load-rise-withdraws-outputs.py`, both ways, which fails on 0.6.0, and `a_load_that_rises_within_its_error_moves_the_exchange`.
