# Converting other programs' grids

PowSyBl's MATPOWER exporter is made for one power flow. It lost ratings, curves, links and bus numbers, which a dispatch needs. Model testers showed 18 such bugs, and the two totals that the converter printed saw none.

The case is now built from PowSyBl's tables, and a RAW file's records are read too, since the importer skips some. The converter then counts the elements in service on both sides, and holds each branch's flow and each bus's balance against the source's own power flow.

| question | choice | why not the other |
| --- | --- | --- |
| What is a bus? | Each stated bus or busbar, with couplings as branches | PowSyBl's electrical buses change their ids with every switching |
| Its number | The RAW file's, or one remembered in `buses.csv` | A hash of the id needs no file, but gives numbers that nobody can type |
| A limit of 9999 MW | Asked for | Taking 0 for the least would make up a figure |

Wrong guesses, which the comparison of flows caught:

- Putting a line's unequal shunts on its buses. Between levels of unlike nominal voltage that moved 37,000 MVA on IEEE 118, which would have outlasted the line's outage. Such a line now gets the ratio that evens its shunts.
- Sharing a boundary line's shunt between its ends. That was 8.7 MVA out. It is all at the network's end.

Three IEEE grids have no solution once they are saved as CGMES, so their flows can't be compared. The converter says so. PowSyBl can't read back its own CGMES export of the two MicroGrids.
