# replay-blames-right-outputs

State: open. Rank 3.

- **Found by:** a model tester, with 3,800 areas on 0.6.0.
- **How it showed:** `spread replay` failed an area's outputs as 0.025 MVA from their setpoint, though its stated solar error allowed that.
- **Cause:** The replay lets a plant have lost power only if it is within 1 W of its sun. Plants with 1.23 MW were within 100 W.
- **Tried:** None yet.
- **Test:** None. It was seen for one area of a national run, and no small fleet is known to give such outputs.
