# pool-messages-mislead

State: open. Rank 3.

- **Found by:** a model, in [the work on 0.6.0](../leads-untried.md).
- **How it showed:** Three messages were wrong: "a proof was lost" while both archives had it, "began with another" at a replaced copy, and `pool move` naming an unrelated warning as its obstacle.
- **Cause:** Not traced. By reading, the archiver says the first without looking in the archive.
- **Tried:** None yet.
- **Test:** None. Each was seen in passing, and its steps are not known.
