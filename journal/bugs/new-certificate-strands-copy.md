# new-certificate-strands-copy

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** After the manual's steps for a stolen key, the pool's other copy kept the revoked one, and exited at each start. In a pool of two the area had no standby until its `keys` were copied, and nothing said so.
- **Cause:** That of [rotation-strands-returning-copy](rotation-strands-returning-copy.md).
- **Fix:** The machine that runs the area sends its keys to the standby that the registry names, if the registry refuses that one's own. Only a later certificate of the same area is taken. The manual says to take a machine out of the pool first if that is what was stolen.
- **Test:** `tests/bugs/copies/new-certificate-strands-copy.py`.
