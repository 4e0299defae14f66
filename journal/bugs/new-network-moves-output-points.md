# new-network-moves-output-points

State: fixed. Rank 1.

- **Found by:** a model tester, on `f5d75711`.
- **How it showed:** Two plants traded indices in a new export. `p,sgen:0` then carried the other's cap: 3 MW on a line of 1 MVA, with `passed`.
- **Cause:** Only the ids in `outages.csv` and outage points were checked, though every output goes by one.
- **Fix:** Files in which a flexible device takes another's id are refused. A gateway's output and charge points are also pinned, for an id that was unused in between. See [device ids](../device-ids.md).
- **Cost:** An export that counts its flexible devices afresh must keep their indices, or enter in two steps.
- **Test:** `tests/bugs/networks/new-network-moves-output-points.py`, which fails on `f5d75711`. The tester's version waited for a summary, which an area that holds doesn't have.
