# Fitting a list to a network

## The problem

A list's rows name buses and elements by numbers that the next export may give to others. Areas and schedulers each guessed which network a list was for, in nine places: by what a list had dropped, by
its place in a backlog, and by three kinds of former numbers that lived only in memory. Testers, all models, got a wind farm with 20 MW scheduled at 91 MW, and outages moved to other branches.

## The design

Every row is a target, what it is about, and what it says. `grid::Fitting::fit` takes such rows from both roles, and has four rules.

1. A row that repeats a reference keeps its element, unless the list says the same of that element in another row. A feed that repeats itself knows nothing of a new network.
2. A list must mean what it meant in each [basis](document-contexts.md). A network that was found together with it is a basis too, unless the list came over a second earlier.
3. Failing that, it fits if it says just what the revision below it said, wherever the numbers have moved. That keeps the manual's orders for the folder and for `PUT`.
4. A list whose basis is a refused network counts on the one in force if it shows that it is for that one. No row may have followed the new numbers. Some row must have stayed, or all its moved references be old ones.

`documents::accept` tries no set that splits a lot. Where a list and a network exclude each other, the network gives way.

The options were weighed by reading, and only the chosen ones were built.

| question | chosen | and not | because |
| --- | --- | --- | --- |
| What is an accepted list compared with? | The network in force | Its own basis | Renumberings are found best between neighbours, and the manual's cure of adding names needs each step |
| Is the basis alone enough? | No: rules 1 and 4 | Yes | A routine `meter.csv` would be refused for as long as a bad case lay in the folder, and a repeated `switching.csv` would let a reordered network in |
| May row numbers go ahead of their network? | Only within a second | For a period, as bus numbers may | An outage that really moves from row 2 to row 3 would pass for a mended one |
| Do dates order a list and a network that were found together? | They only add refusals | They decide | A copied folder has the dates of its copying |
| Where is a scheduler's basis? | The registry's case when the list came, unless its own store had a higher one | Its store alone | The store never sees a case that went to the other scheduler, so every later list would be refused |
| Where is the revision below? | An area keeps it for a period. A scheduler asks the registry's history | A new stored format | Both already have it |

## What the test found

`grid::testing::feeds` gives spurs hidden serial numbers, and renumbers them in the manual's three ways, carelessly, and with a typo, through stops and cuts. Both roles play it.
Its first runs failed on a lot that renumbered and also dropped a row, whose number came back for another element. Rule 1 refuses that, as 0.6.0 did, since it looks just like a list that is half mended. The manual now says to take two steps, and the test's lots only add rows.

The test was written after the fix. So three faults were planted by hand in the scheduler: no bases, no lots, and no revision below. It failed on the first, the first and the third seed.

An older script, `new-case-lifts-ramps`, then found a needless refusal. A case added a twin that nothing told from the others, and `units.csv` named them afresh in the same look. Rule 3 failed, since the old elements couldn't be found. A list that came with the network may now say which is meant.

## Several changes

At first only a list's last change counted. A tester, a model, showed that [a second change blocked the network](bugs/second-mended-list-blocks-its-network.md), and that [a list that was put back let it in](bugs/rolled-back-list-lets-network-in.md). The options were weighed by reading.

| compare the list in force with | outcome |
| --- | --- |
| Any revision of the period | The way back still passes for going ahead |
| The one from before the period's first change | A real change before or after the mending blocks the network |
| Each revision with the next, in order (chosen) | One step goes ahead, and that holds until a step undoes it, or none of the mended rows is left |

That first covered only the last period, so a list that had been ahead for longer came back unnoticed. Older changes are now gone through too. They can't let a network in, and only show that a recent step is the way back. A first try let any row that followed the new numbers count there. The seeded histories then refused a lawful renumbering on one seed of 24, after an old real change, so it takes every moved row. That still refused seed 98, where the renumbering exactly undid such a change. So old changes count only unless another list has just gone ahead.

Both roles remember the last 16 changes and what stood beside the network, so that a busy feed can't fill a disk or a search of the history. A row that was both added and mended in the forgotten part is missed. So is an old change that a restarted scheduler can't fetch from the registry's history.

## What is left

- Nothing tells a real change from a mended list if the change is just what the next network's numbers would ask for. That takes a network within a period for bus numbers, or a second for rows.
- Areas and schedulers still pair a backlog's documents in their own ways, one from the end and one from the start.
- The alarm for a list that went ahead of a refused `PUT` is only in memory, and only a scheduler has it.
- An area's `ties.csv` and its readings are judged alone, whatever becomes of their lot.
- The histories have no changes of unit, plain names, lost `state` or folders of 0.5.0.
