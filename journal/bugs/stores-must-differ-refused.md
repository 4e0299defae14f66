# stores-must-differ-refused

State: open. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An area got "no dispatch keeps", though it is feasible if one battery gives at the band's low end and takes at its high end.
- **Cause:** A centre has the stores on one baseline at both ends of the band.
- **Fix:** None, and none was tried. The energy theorem counts from one baseline, so a second needs a new proof and format. The refusal is safe, and a narrower band cures it.
- **Test:** `tests/bugs/sets/stores-must-differ-refused.py`, an expected failure.
