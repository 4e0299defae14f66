# The national day, as it is really run

## The question for many machines

A model tester ran 0.6.0 with 3,800 areas, readings in every cycle and gates by the clock. Areas withdrew good summaries after 8 of 13 gates, and a pool that lost power left 317 areas on fallback.
Each cause has been mended on a few areas. Only the full size has enough areas for a rare withdrawal to hit every gate, and a solve long enough for that to matter.

- Over ten gates by the clock, with faults at them, does any area withdraw without news? Is any schedule edited, or any cycle skipped?
- Does a pool that loses power have summaries again by the next gate?
- Does the record keep the promises?
- Where does the time of a storm and of a calm cycle go now, and what do the solve and the areas spend it on?

The cluster has the tester's shape, so that the runs can be compared.
