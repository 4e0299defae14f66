# A national exchange

## The question for many machines

One machine can't hold 3,800 area processes of the real sizes: their peaks add up to about 300 GB, and one storm is about 5,000 CPU-s.
Replayed summaries show that the registry and a scheduler take such a fleet, but not how long a cycle lasts when each has cores of its own and they are a distance apart.

- How long is it from a weather update in 3,000 areas to the last saved result, and where does the time go?
- Is any area on fallback, or coarse, at a gate 30 s after the update?
- What does it cost to lose a site, an operator's machine that has a standby, or the replicas' power?

The smallest cluster that answers these has one core for each 20 areas, and one more machine for the standby.
The brief's own shape, 380 areas on 40 two-core machines, needs its own cluster: one machine's cores are shared by all areas, which hides the slowest operator.
