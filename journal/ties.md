# Ties that switch while an area isn't listening

## The problem

An area learns of its ties from a watch, whose answer a cut or a pause can hold up for any time. Two wrong
answers came of it. [The audit](audit.md) saw an area pass a schedule under a tie's old feeder, which put its next
fallback off by the section. And a live meter reading was split by the ties that the area last knew, so a section
could count twice or not at all until the next reading.

## Results

| option | why not, or why |
| --- | --- |
| Read the ties again after `receive` | Built first, as a patch. That answer can be held up too, so it only narrows the race, and it adds a call to every cycle |
| The delivery carries the ties | No extra call, but the same race |
| **The report names the ties' revision, and the ledger refuses a stale one** | Chosen. Log order decides, as it does for a submit |

One number stands for all of an area's ties, so a switch there and back also counts. Even a repeat is refused,
because its answer is what lets the area follow. A result saved on disk is sent again only under the same
revision. The price is that a tie that flaps faster than its area verifies delays the result until it stops.

## Meter readings

| option | why not, or why |
| --- | --- |
| Declare only readings from after the area heard of the last switch | Used at first. It can't cover a switch that it hasn't heard of, it trusts the area's clock, and a restart drops the reading in hand |
| The same, and a declaration names the ties' revision | It covers an area that is cut off. But if the one that must report the switch is cut off, the registry takes its neighbour's readings and later moves the section again |
| The registry stamps each switch | The same hole, and one replica's clock could silence a meter |
| **A declaration names the revision, and a switch carries its own time** | Chosen. The times of readings and switches come from the plant, and no clock of ours is compared with them |

When late news comes, the ledger keeps any fallback that was metered after the switch as it was read. A time after
the present cycle's first period is refused, since a mistyped year would stop two areas' declarations.

One case is left. If a tie moves and moves back, and the second switch is reported first, it looks like a duplicate.
A reading from between the two is off by the section until the next. Telling them apart would need each tie's history.

## Two more races that the audit found

- A summary could be saved before the reading that came before it was declared. Had it then gone stale, the
  fallback would have been a cycle old. The submit now waits for the declaration, which runs beside the solve.
- In a drill, a section's new feeder could prove its day before the old one had written the section's charge, and
  a `ready` gate closed just before it withdrew. A shorter poll would only narrow that. The area's status now
  names the sections' readings too, and the drill compares them.

## Tests

`crates/area/tests/ties` runs a live area against a real replica, and holds up the answers to its watch. With the
ledger's check of the revision and its rule for late news taken out, four of the six tests fail. A fifth fails without
the wait for the declaration. On the audit's `races` scenario, 2 of 4 seeds failed before, and none of 27 after.

## A clock that is wrong

A neighbour whose clock was 3 minutes fast reported a switch, and the other reported the switch back. The second looked
like old news and was dropped, so both passed on the wrong feeder. From the times alone, a fast clock and late news are the same thing.

| option | why not, or why |
| --- | --- |
| The later date wins | The fault itself |
| The later report wins | Late news puts the section on the wrong side |
| Both must confirm every switch | Safe, but only one operator may see the switch |
| Dispute any two reports within minutes of each other | An honest switch and back would cost both areas a gate |
| **Dispute when the log's order and the dates disagree** | Chosen. Neither area certifies until a later-dated report, or an administrator |

- The feeder still follows the log, and the report is acknowledged. So a checker that sees only calls needs no new rule.
- Ending a dispute when both last reports agree was rejected: both may be the same late news.
- Trials run months from the wall clock, so the registry's clock is used only while the cycle is about the present. It then
  caps each date, and the example above needs no dispute at all.
- The ledger keeps each neighbour's last report. So an area can send its `ties.csv` again after any restart, and needn't remove it.

The price: an area that comes back with an old switch, which has since been undone, disputes the tie. The alarm says how to settle it.
