# new-certificate-strands-copy

State: open. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** After the manual's steps for a stolen key, the pool's other copy kept the revoked one, and exited at each start. In a pool of two the area had no standby until its `keys` were copied, and nothing said so.
- **Cause:** That of [rotation-strands-returning-copy](rotation-strands-returning-copy.md).
- **Tried:** None yet.
- **Test:** `tests/bugs/copies/new-certificate-strands-copy.py`, an expected failure.
