# small-ring-refusal-takes-minute

State: open. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** Eight buses with a ring, Q(U) and P(U) were refused after 80 to 93 CPU-s. 0.5.0 took about one.
- **Cause:** Not shown. [The last resort](../appeals.md) is suspected, since its budget doesn't shrink with the area.
- **Tried:** None yet.
- **Test:** `tests/bugs/certify/small-ring-refusal-takes-minute.py`, an expected failure.
