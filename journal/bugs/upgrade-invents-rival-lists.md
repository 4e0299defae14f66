# upgrade-invents-rival-lists

State: fixed. Rank 3.

- **Found by:** a model tester, on a build of 0.7.0.
- **How it showed:** On 0.6.0, a machine died, its successor got a newer plain list, and the area was moved. When the machine returned after the upgrade, the area said that "each copy was sent another while they were cut off".
- **Cause:** By reading, `crates/documents/src/rivals.rs` knows that the lower file had been seen only from a document's context, which those of 0.6.0 lack, or from retired names, which a move on 0.6.0 left behind. So it takes a lack of evidence for a conflict. If the two lists came within 5 s, the area may hold too, which wasn't shown.
- **Fix:** Where either list has only the context that an upgrade inferred, only their arrivals can show a conflict: the lower must have come after the higher, or within 5 s before it. Otherwise the later list stands, as it should.
- **Test:** `tests/bugs/copies/upgrade-invents-rival-lists.py`. It needs `FLEXGATE_0_6`.
