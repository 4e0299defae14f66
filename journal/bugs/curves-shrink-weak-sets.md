# curves-shrink-weak-sets

State: open. Rank 3.

- **Found by:** its developer, on generated areas.
- **How it showed:** With Q(U) on weak feeders, or hundreds of curves on rings or long mains, a set may keep a third of its area and take 30 to 100 times as long. Steep curves behind a loop may have no proof.
- **Cause:** The tube lets every response stray by its whole range. See [the journal](../responses.md).
- **Fix:** None yet.
- **Cost:** None.
- **Test:** None.
