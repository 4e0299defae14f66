# no-tube-shrinks-every-witness

State: fixed. Rank 3.

- **Found by:** a model, while it worked on [weak-network-wastes-stores](weak-network-wastes-stores.md).
- **How it showed:** a001 of `generate --areas 1 --seed 1 --mix weak-feeders --buses 100` kept 7 MVA² of a traced 17, and under 0.07 of `outer` in its worst period.
- **Cause:** Where no tube held, every witness was pulled in by a quarter or more, though only those far from the centre were to blame.
- **Fix:** [Only those are pulled](../cautious-sets.md#where-no-tube-holds), and a boundary that is pulled far is proved again. The day's area grew by half, and the worst period keeps 0.3.
- **Cost:** That area takes about twice the time: 2.5 CPU s a day.
- **Test:** `tests/bugs/certify/no-tube-shrinks-every-witness.py`, which failed without the fix.
