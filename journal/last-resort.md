# Outputs whose charge is in doubt

## The problem

A gap in an area's record widens each store's charge at full power. If a line needs nearly all that a battery holds, no outputs are then safe on the whole interval.
To withdraw them [took a line from 98% to 130%](bugs/short-downtime-overloads-line.md). To keep them on the recorded charge [overdrew batteries by 11 to 29 kWh](bugs/takeover-overdraws-batteries.md).

## What can be proved

Every copy asks a store for at most what it surely holds, over the time left in the period. So **that ratio never falls within a period**, whichever copy's outputs
the plant follows, or none. Outputs that a store could give when a gap began, it can still give when the gap ends. The same holds for its room.

So the last resort judges the outputs that stood as if they had been followed through their own period's gaps, and counts all earlier doubt in full.
If they pass, they are safe whatever happened. It shows nothing for other outputs, or for the next period: the unseen ones may have used all that this one had.
Every overdraft that we saw was in a next period. The premise fails under a wrong clock, so a gap from that cause gets no such credit.

## Options for doubt from before the period

Only the last was built.

| option | why not, or why |
| --- | --- |
| Believe the record unless something shows it wrong | What we had. It had six signs, and two cases gave none |
| Have the registry or the standby witness each change of outputs | A copy that is cut off can't, and must still answer new input |
| Keep the rows, and withdraw them when the sure charge has run out | A reading usually comes first. But the rows would say more than is known, and outlast an area that is killed |
| Turn the stores down to what they surely hold | The area would write outputs that it knows to break a limit |
| **No outputs, with an alarm, and a new search every 10 s once the period runs** | An idle store's ratio rises. With no reading, the line is overloaded for about as long as by the third option, and no row is ever wrong |

The running period gained: it used to lose its outputs at any of the six signs, and now keeps them. A planned handover leaves about two seconds in doubt,
which is 0.2% of a store's rating over the next period. Outputs go only if that is more than all the room that was left for forecast error.
