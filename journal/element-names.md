# Knowing an element again in the next file

## The problem

`switching.csv`, a tie's `branch` and the scheduler's `outages.csv` held row numbers, and outlived the network file that they
were written for. A model tester appended one line to a pandapower network. Every switch moved down a row, another breaker
counted as open, and a cable carried 170%. Another delivered a case whose ratings were all 0, and a 1.5 MVA spur got 3.6.

## Options

| option | why it isn't enough alone |
| --- | --- |
| Take only pandapower's index | `create_continuous_elements_index` and most exporters number afresh. MATPOWER has no index, and every existing list would be refused |
| Take only names | Most public files leave them empty, or repeat them |
| Follow the element to its new row | The file on disk would then say one thing and mean another, and the next delivery of it would be wrong |
| Compare a hash of the row | A new rating or a corrected length would stop the area |
| Refuse any new network while a list stands | Likewise, for every new customer |

So all forms of reference are taken, and **every one is checked**, indices too (`grid/src/elements`). A name that only one element has
decides. Otherwise the table and the buses do, and between twins the impedance and rating. What can't be told counts as moved.
One catalogue serves an area's branches and devices, and the transmission grid's branches, generators and DC lines.

A branch is `bus:4-7`, because a spreadsheet turns `4-7` into a date.

## Lost limits

Counting unrated branches would miss one lost and one gained, and would object to every new busbar switch. So twins' ratings are
compared in order of size. Those whose buses are gone are compared with those whose buses are new, which covers a file that was numbered afresh.
A rating that grows twentyfold is lost too, since converters write 9900 MVA or 99999 kA for none. Voltage limits and those on the exchange count likewise.

## Wrong guesses

- A twin that kept its place with other figures was taken as rerated, unless its old figures had gone to a neighbour. The seeded test of
  300 edited cases found the converse: the meant one is deleted, its neighbour slides up, and a new twin keeps the count. Both directions are now checked.

## What it can't see

An unnamed element that is replaced, in its own row and between the same buses, looks like one that was rebuilt.
Two unnamed twins with the same figures that trade places look unmoved.
