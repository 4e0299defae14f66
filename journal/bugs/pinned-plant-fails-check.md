# pinned-plant-fails-check

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** `check` refused a fresh summary in which a plant with a Q(P) curve had a range of one point. 15 of about 2,000 random areas had one.
- **Cause:** The prover took the exact Q there, but gave the verifier the lines of a ramp that lies wholly above the plant's range.
- **Fix:** It gives the ramp's own line. The verifier trusts no lines, so no proof has changed.
- **Cost:** None.
- **Test:** `tests/bugs/certify/pinned-plant-fails-check.py`, both ways, which fails on 0.6.0.
