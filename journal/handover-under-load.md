# A handover under a busy feed

## The problem

A handover waited for a moment at which nothing was on its way to the standby, and the standby had the proof of the current summary. With three documents a second over a link of 300 ms each way, that moment never came: a pool's move had not ended after 100 s.
The standby also fell behind. A document took two calls, one to learn that it was wanted and one to bring it, and by the second it had been replaced.

## Options

| option | outcome |
| --- | --- |
| Leave the summary to the successor after 10 s, and change nothing else | Built earlier. Of six runs on busy cores, two moved, three stayed blocked, and one successor held for a noted document |
| Stop taking documents in for the handover's last seconds | Not built. An outage would then be kept from the outputs for several round trips |
| Send every new document unasked | Not built. A sender may give a large network to both copies, and it would then cross the link too |
| Ask only for what the active copy had at a fixed time, and keep the note behind the standby | Chosen. Four moves of four in that pool, with no gap |

## The design

- **A barrier replaces the quiet moment.** For each shipment the active copy knows when the last one that arrived was begun. After 5 s, the standby must have all that there was when the handover was first clear of a gate, or 10 s ago if that is later. A gate moves the barrier, so the successor always has the last schedule's orders.
- **The note trails the standby.** A successor holds only for a document that is noted. Once the standby is found ready, no note passes it for 10 s, which outlasts the claim. That [was wrong](bugs/handover-revives-withdrawn-rows.md) for a document that has changed rows, whose note now never waits.
- **A summary is given up only if it is being outrun.** Time alone would abandon a large area's slow summary. So three must have been begun while the handover waited.
- **A wanted document that has been replaced brings all newer ones.** That costs nothing while the link keeps up.

A quiet area is handed over as before, since all of that begins only after 5 s.

## Two old suspicions

`tests/bugs/soak/moves-soak.py` drains, moves and pauses a pool of three under a feed that sends nothing twice. In three seeds of 12 steps, on busy cores, 76 of 371 lists got 202.
Both copies always came to have the last one, and no drain or move left a gap. So neither a 202 that needs sending again nor a handover with no outputs was seen. That is no proof against them.
