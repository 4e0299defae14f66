# Log version 6, without breaking what 0.3.0 wrote or runs

## The problem

The registry gained the schedulers' inputs, [the roll](roll.md), a schedule's alarms, three reasons for a fallback and an index of history. Pages of history are named by their hash, so an old entry must
still give the same bytes. And an area of 0.3.0 stops for good at any enum value that it doesn't know.

| change | the plain way | what would break | chosen |
| --- | --- | --- | --- |
| A schedule's inputs and alarms | Two more fields | Old entries would fill other pages | A third case after `None` and `Some`, used only when there is something to say |
| New reasons | Send them | An old area that was once silent could never read its view again | `fallback` holds a stand-in, and a new field the true reason |
| Events about inputs | A new kind | Old programs could read no timeline | The kind for upkeep. It names no file, since every area reads it |
| The supply rule, retiring, publishing | Change the rule | Replay | New commands. `log-5.bin` holds 1,200 random entries as `59979ae` applied them |
| A backup's log | Overwrite its two copies | 0.3.0 could no longer restore its own backup | New names |

## Deliveries after the gate

Ignoring them would schedule a line that is known to be out. Always refusing the older schedule would let a busy feed starve publishing. So they count twice a cycle, as withdrawals do.
A refused delivery's files are never removed, since the same bytes may be accepted in any cycle. The replica therefore checks the version before it stores them.

## The index

A filter of areas in each link would be exact, but changes the pages, and helps no old history. A cache of pages' contents leaves the first call slow. Runs of cycles for each area are on no page,
may be too wide, and can be guessed from an old snapshot. The other two were not built.

## A catch-up that began its reads again

Heartbeats moved the simulation's timing, and a scenario with disks that take up to 60 s then missed its limit of 240 s for a replica to join. `59979ae` missed it too, in other timings.

| | timings that missed |
| --- | --- |
| `59979ae` | 4 of 12 |
| Fetches sized in bytes, so that small payloads share a call (`alternatives/fetch-by-bytes.patch`) | 7 of 24 |
| **A fetch waits a further minute while its replica answers other calls** | 0 of 24 |

The first fix was a guess. A trace then showed each fetch timing out after 21 s, and its read starting over.
