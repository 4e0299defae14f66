# needless-tolerance

State: open. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A city mesh with only solar plants declared a tolerance of up to 2.4 kVA at night, even with no band.
- **Cause:** The proof's allowance for rounding in this mesh is 0.65 kVA however small the set, and the free nudge is 0.8. Nearly all of it is the worst case of the mesh's sweep in `f32`,
  on 11 MVA of currents. The injections add 0.007 kVA, and the residuals 0.002.
- **Fix:** None. Settling the witnesses' flows 200 times further left the allowance and the tolerance as they were. It needs the flow that reaches a mesh's root in `f64`, and a noise that
  moves the mesh's voltages but not that flow.
  The script has since held, with no change to that allowance. So it stays open.
- **Cost:** None. The declared tolerance is true.
- **Test:** `tests/bugs/certify/needless-tolerance.py`, an expected failure that may hold by chance.
