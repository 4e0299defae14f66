# Outputs that stay true, and readings as they come

## The problem

An audit of a live exchange found devices told to load a line to 132% with no alarm, passes on an empty battery, a meter
row of 2072 that nothing could dislodge, and a switch lost because its file was read half written. Drills had missed
them all, since they ran the area with those checks off.

## Outputs after a pass

| option | why not, or why |
| --- | --- |
| Verify again and only raise an alarm | As it was. A new aim that passed was thrown away, so the old outputs stood with no alarm |
| Withdraw all if any period fails | Forecast changes of 2% fail some far period in up to 42 of 108 cycles |
| **Give the periods before the first failure, and alarm only for the first period** | Chosen. The next schedule replaces the rest. An hour's horizon was considered, but nobody can act on a period that won't be followed |

If the proof's dispatches fail in the first period, the search for a fallback gets a try, and the checker judges it.

Reading the clock's settings showed one more hole. A gate closes 5 minutes early, so for a third of the time the running
period belonged to outputs that had been replaced, and nothing watched it. Adding its rows to `now.csv` would have
changed what an empty file means, so it has `running.csv`.

## Readings

**The last delivery wins, not the latest time.** Any order by time lets one wrong time stick. The price is that a replayed
file of under 2 hours' age is believed until the next.

**An unknown battery is left out of the day and told to give nothing.** Keeping its reactive power would need a new
condition in the archived inputs. Leaving it out of the outputs would have left its last command in force.

**A charger with no reading is tracked.** Taking it to be on plan gave it its whole leeway back every cycle. The first
version failed the upgrade test, because the old release's saved summary rested on that gift. The count starts at the upgrade.

**A fallback was judged in a day of one period**, which called for the batteries' end charge at once. It is now the first
period of the whole day.

**`ties.csv` is renamed, and the new name is watched too.** Never touching it would hang a writer that waits for it to go.
Removing it loses what a writer with an open descriptor adds. The registry knows a repeat, so a file that stays is harmless.

**The inbox tries leaving out each set of changed files, smallest first.** It tried only one, so two half-written readings
took a good forecast down with them. A seeded drill found that.

## Thin triangles

On a weak feeder, losses bend a triangle by more than its width, and Newton's method from the flat answer stopped on an
edge. The slow search then ran thousands of power flows. Eight series a network, with each period on or near its boundary, in ms:

| area | before | after |
| --- | --- | --- |
| a long low-voltage grid, 1,197 buses | 556 to 706 | 18 to 22 |
| mixed stores, 533 buses | 10 to 42 | 9 to 11 |

The cure was shortened steps, six more starts, and a bound that skips triangles too far away. We then dropped the refit of a
triangle through true flows, since the slow search never ran on 26 generated areas of the harder kinds. That was too soon:
with later proofs the long grid's model was off by more than its triangles' width, and it took 790 to 970 ms again. Refitting
the nearest triangles made that 110 to 165 ms on a busy machine, which still misses the target of 100.

A drill then found outputs standing for 47 s on a hopeless forecast. The widest searches now run only for a miss of under
20 kVA, and outputs are withdrawn after 3 s whatever the cause.
