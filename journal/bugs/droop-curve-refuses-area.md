# droop-curve-refuses-area

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** An area whose Q(U) was one line from 0.95 to 1.05 pu was refused, though every limit was far away.
- **Cause:** A proof by comparison networks counts the whole drop of a ramp whose foot isn't above 1 pu in each current, whatever the voltage.
- **Fix:** A compared day has such a ramp as two on the same line, which meet at 1.0001 pu. Another bound in the prover and the verifier was not built: it isn't always the tighter, so stored summaries might have failed `check`.
- **Cost:** Such an area proves its day again, with one more knee. The part of a ramp under 1 pu still counts in full, so an area whose voltage can reach far into that may still be refused.
- **The pinned lines:** `the_lines_that_some_guides_stand_for_never_change` has a new digest, since its days now have that knee. It also asserts 0.6.0's digest on the same days without the split, so stored guides mean what they did.
- **Test:** `tests/bugs/certify/droop-curve-refuses-area.py`, both ways, which fails on 0.6.0. The referee's own power flow found nothing unsafe in 9,408 points of that area, with and without a band.
