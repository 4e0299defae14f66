# move-fails-with-no-fault

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.6.0. It came again in the set-up of another script, on loaded cores.
- **How it showed:** Just after a pool had formed, `pool move` said that an area "didn't move", with no fault.
- **Cause:** Orders pass from machine to machine, and an area's place comes only in its own machines' reports. So the command could hear from a third machine that the order had ended, while its view still had the old place.
- **Fix:** It waits for the place for as long as a machine that is up may take to report, which is 4 s.
- **Cost:** A move that has really failed is told 4 s later.
- **Test:** `tests/bugs/copies/move-fails-with-no-fault.py`, which slows the links that bring the reports. It fails on 0.6.0, which bears the cause out.
