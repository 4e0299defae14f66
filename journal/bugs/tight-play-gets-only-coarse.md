# tight-play-gets-only-coarse

State: open. Rank 3.

- **Found by:** a model reviewer.
- **How it showed:** About 1 in 20 random areas whose stores must follow the interface's voltage got no full summary. The message said that a period would miss by 0.0002 MVA, and may by 0.0159. The one that was kept gets a coarse summary, so its day is feasible. `0e0760a` refuses it too.
- **Cause:** Not traced. The search for a thin set ends with no proof, and blames the swing whatever its size.
- **Fix:** None yet. A running area saves the coarse summary. The developer of [stores-must-differ-refused](stores-must-differ-refused.md) also knows that a day is refused if its stores must both follow the voltage and shift energy.
- **Cost:** None.
- **Test:** `tests/bugs/sets/tight-play-gets-only-coarse.py` is an expected failure. It isn't strict, since the same area with rounded numbers is certified.
