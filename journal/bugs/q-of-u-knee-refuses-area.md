# q-of-u-knee-refuses-area

State: open. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** An area with a Q(U) plant gets no summary, though a power flow finds it feasible.
- **Cause:** A knee anywhere in the band is taken to bend the exchange as much as one in its middle.
- **Fix:** A second try with the gap's real peak gave sets at 0.3 and 0.25 Mvar, but not at 0.2. It was undone with [the appeal](../appeals.md), whose patch has it.
- **Cost:** None.
- **Test:** `tests/bugs/certify/q-of-u-knee-refuses-area.py`, an expected failure.
