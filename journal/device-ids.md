# Which device an id means

`sgen:3` is an index of one export. Outputs, a control room's wiring, `charge.csv` and the stores' account all go by it. A model tester traded two
indices, and got `passed` with a line at 300%.

| option | outcome |
| --- | --- |
| Pin only a gateway's points and `charge.csv` | Not enough. A control system that reads the output files or the API has the same wiring, and the area can't see it |
| Keep the old ids for the moved devices | Not built. Ids would no longer be those of the files, and proofs are checked from the files |
| Refuse files in which an id passes between flexible devices | Chosen. It covers every user at once, and a `PUT` gets 422 |
| Also record what each id has meant | Chosen, for an id that was unused in between, which is also the way to renumber on purpose |

The test that lists use refuses what it can't tell. That suits one listed outage, but here every flexible device is judged in every export, and
saved powers change each time. Plants of 2 and 1 MW at one bus, under half the sun, look like a shift by one. So a twin keeps its id unless it is
found under another, and equal powers count only if the bus's other powers stayed too. A store's saved power is left out.

`import` drops names, and gives like figures to plants with a series. Their profiles' names now count among the figures.

Unnamed like plants at one bus can still trade ids unseen in an export that also changes their powers. An unnamed plant with no rating that
changes both its bus and its power is refused, though it may be the same.
