# standby-emptied-while-filling

State: fixed. Rank 3.

- **Found by:** a model tester, once, on 0.6.0, and then shown on a build of 0.7.0.
- **How it showed:** A new standby's machine came back empty while it was being filled. For a minute the area answered only 202, though its old standby was sound. Nothing was lost.
- **Cause:** The active copy ships only to the machine that it fills, and tries for a minute. Nothing sent that machine the folder again meanwhile.
- **Fix:** The machine gives the step up once that copy has gone from the pool's view, or its machine is down. The link turns back to the old standby, and the next try sends the folder.
- **Test:** `tests/bugs/copies/standby-emptied-while-filling.py`.
