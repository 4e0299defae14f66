# miss-blows-up-in-meshes

State: fixed. Rank 2.

- **Found by:** [the third national run](../national-cycle.md), in its seventh cycle.
- **How it showed:** A schedule's alarm said that a branch might carry 6,018 of its 2,475 MVA, and a bus reach 1.2 pu, through the areas' stated errors. The solve took 86 s, and proved 7% of the savings. One street grid at that bus gave a `miss` of 250 Mvar offline, where its stated errors sum to about 3.
- **Cause:** `miss` was the proof's drift, which divides by 1 − c. The proof needs only c < 1, and some periods of street grids come very near it. The drift had served only an area's own limits on its exchange, which few state.
- **Wrong guesses:** We suspected the public networks, which were new in that run, and the lost site. The area was a generated one. Our first test used a street grid that didn't have the fault, and passed without the fix.
- **Fix:** `miss` is the lesser of the drift and a bound that has no such division. That area's worst period fell from 250 to 13 Mvar. Of 60 street grids, the worst fell from 91 to 6. Other kinds of area didn't change.
- **Cost:** None that we could measure. [The bound is still loose](street-grids-overstate-miss.md).
- **Test:** `a_miss_stays_bounded_where_a_street_grids_equations_hardly_contract`. Its two areas gave 21 times their stated errors before, and 4 to 5 after. Its limit of ten was chosen after we had seen those. The tests of the drift against power flows now judge `miss`, and also passed with the new bound alone.
