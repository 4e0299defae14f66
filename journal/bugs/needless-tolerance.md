# needless-tolerance

State: open. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A city mesh with only solar plants declared a tolerance of up to 2.4 kVA at night, even with no band.
- **Cause:** The proof's allowance for rounding in this mesh is 0.65 kVA however small the set, and the free nudge is 0.8. Nearly all of it is the worst case of the mesh's sweep in `f32`,
  on 11 MVA of currents. The injections add 0.007 kVA, and the residuals 0.002.
- **Fix:** None. Settling the witnesses' flows 200 times further left the allowance and the tolerance as they were. It needs the flow that reaches a mesh's root in `f64`, and a noise that
  moves the mesh's voltages but not that flow.
- **Second attempt:** The script had stopped showing it, since it tried only the full summary with no band. Of 13 generated street grids, 11 coarse summaries and 2 full ones declare a tolerance, of up to 5.6 kVA.
  The sweep counts 700 to 920 units of rounding on its longest path, and about half as many on the way to the root. We scaled that allowance, unsoundly, to see what a count of the root's own could buy.
  With none of it, no area declared a tolerance. With 0.4 of it one did, and with half five. So that count would leave cases, and wasn't built. The flow to the root in `f64` remains to be tried.
  With its band, a125 declared 73 kVA in both summaries. Now only the coarse one does, so that is needless too. We did not look for its cause.
- **Third attempt:** A coarse witness has one dispatch for the whole band, so we [traced each thin period again](../alternatives/coarse-follows-the-band.patch) with one for each end. That changed no nudge in a125's four periods.
  With an even centre too, two fell from 3.2 kVA to the free 0.8, one stayed at 3.2, and the first stayed at 74, with a set 10.9 MVA long. It proves every thin period twice and leaves the case with no band, so it wasn't kept.
- **Cost:** None. The declared tolerance is true.
- **Test:** `tests/bugs/certify/needless-tolerance.py`, an expected failure.
