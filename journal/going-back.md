# Going back after wrong clocks

## The problem

Cycles only went forward. If most replicas' clocks were a day ahead, a scheduler skipped to tomorrow, and no schedule came until then. A model tester showed it with a leap of 3 s.

## Options

| option | why not, or why |
| --- | --- |
| Doubt a leap for a while | Built, and kept, since a short leap then disturbs no area. A scheduler that starts during the leap has nothing to doubt it by, and a real outage looks the same |
| Change the open cycle's start | Areas of 0.4.0 take a cycle's number for its task, and would send no new summary. A lagging replica would also log a summary without storing it, sure that its start will be refused |
| **End the open cycle with no periods, and open the next earlier** | Chosen. A cycle's start still never changes, and its number keeps a late copy of the order harmless |

## When

Clocks that fall behind look just like clocks that were ahead. Going back on those would schedule periods that have been paid. Two rules bound that:

- It goes back only to a period that a scheduler's skip passed over. An administrator's skip, an early gate and a chosen first start are meant.
- It waits while most areas have a meter reading from after that period. Meters have clocks of their own.

The second rule first held for ever when the meters had leapt too: areas refused true readings as too old for tomorrow's cycle, so the wrong ones stood. An area now takes any reading of the present.
With only the replicas' clocks put right, the areas took about a minute to follow them.

## Statements

Cycles that ended during the leap stay as they were published. Their periods are scheduled again when they come, since skipping them would cost as many periods as the leap lasted.
So history is a list of stretches, in each of which starts rise. A statement searches each, and a period's last cycle stands, unless that only skips a period that was metered before. A reading under that skip overturns it [only if the clocks came to the period again](bugs/late-reading-unpays-own-period.md). Keeping the last *schedule* [was wrong](bugs/leap-schedule-outlives-skip.md).

## A mistyped first start

Before any gate has closed, an administrator may give the same order with any start. `admin form` does that when it is repeated.
