# couplers-hide-renumbering

State: fixed. Rank 1.

- **Found by:** a model, checking the fix of `reconverted-case-called-lost-ratings`.
- **How it showed:** Two of PowSyBl's grids were converted again with other bus numbers, and no bus was found to have moved. Only their unrated couplers had them refused.
- **Cause:** A coupler at each bus changed every bus's surroundings. In the other grid, the impedances had changed slightly.
- **Fix:** Buses are also looked for by their lines alone. A case's bus that isn't found has lost its number if that is now at another voltage level.
- **Cost:** Raising an unnamed bus to another level, with all new branches, is refused until the buses have names.
- **Test:** `neither_new_couplers_nor_new_impedances_hide_a_renumbering`, in grid's `references.rs`.
