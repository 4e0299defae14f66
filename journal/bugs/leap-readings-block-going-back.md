# leap-readings-block-going-back

State: fixed. Rank 1.

- **Found by:** a model tester, on `bf7c8391`.
- **How it showed:** All clocks were a day ahead, and the meters were read once. The exchange never went back.
- **Cause:** The skip was stamped before the replica's agreed time had leapt. Areas took that cycle for a trial's, and refused true readings, so the leap's stood.
- **Fix:** A replica compares the clocks before it stamps a scheduler's long skip.
- **Cost:** One round trip for such a skip.
- **Test:** `tests/bugs/cluster/leap-readings-block-going-back.py`, which failed before.
