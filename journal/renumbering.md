# Knowing a bus again, and reading files more strictly

## Buses

Devices and areas name their buses by number. An export with other numbers moved them unseen unless pandapower named the buses.

| option | outcome |
| --- | --- |
| Store an identity for each bus with the pins | Not built. The record is copied at each save, and one bus's figures can't show a renumbering among like cables |
| Refuse any bus whose branches changed | Not built. It refuses every rerating and new spur |
| Match the two whole files | Chosen |

A name decides, unless it counts along with the index. Buses that keep all their branches are first taken to have stayed. The others are looked
for by hashes of their surroundings, up to four branches away, and then along branches from those that are found. If any has moved, the matching
starts again and trusts no number.

The first version trusted a bus that had only gained branches. The seeded test broke that at seed 238: a leaf that trades numbers with its parent
keeps its one branch. Such buses now keep their numbers only if no other bus is found there. 3,000 seeds then passed.

`Elements::row` stayed public, since enrolment and the gateway resolve references that have no earlier meaning. A tie's move is still found by
its pin, after the delivery, because the config file can only be mended once the network is in the folder.

A second reading found two faults in that version:

- A pin compared bus numbers, so a tie or a point called `bus:1-4` stayed with the numbers, and its new branch passed for the old one, rerated. Pins and points now follow their buses.
- Files that are copied in order of name bring the renumbered list first. It then seemed to have stood, and the network that matched it was refused for good.
  So a process remembers the bus that each device, area or profile has left, until the next network. A real move, and then an export that gives the old bus the new one's number, look the same, and pass.

## Stricter readers

A refusal of files that are in force would stop an area at its upgrade. So new checks sit behind `Meaning::whole_ranges`. Files that only
0.4.0 gives a day keep that meaning, with an alarm, and a delivery with any other such fault is refused. Their proofs count as outdated, not untied.
The cost is that such an area goes on with the set that it had, which may not hold, until its files are mended.

63 sample areas and six SimBench grids gave the same summaries before and after, byte for byte. One sample gained a warning, for a column of notes.

Comparing the text of two refusals was wrong both ways: a figure in it changed with any cable, and the first fault hid the rest. Faults are now compared one by one.
Refusing every period with a rising load was wrong too, since a forecast can bring one. A threshold alone would have left their wider steps unproved, so they are modelled.
