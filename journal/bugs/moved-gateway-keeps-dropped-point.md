# moved-gateway-keeps-dropped-point

State: fixed. Rank 1.

- **Found by:** a model tester, after the points left the files. No release has it.
- **How it showed:** A point whose `used` became 0 went on counting, since the gateway's folder moved at the same restart.
- **Cause:** Only a gateway of the same name could drop a point.
- **Fix:** A gateway names its unused points, and any gateway can drop one so. A name kept in the state folder was rejected, since a cloned disk would share it. It also keeps there the points that it read under an earlier name, and names those whose rows are gone.
- **Cost:** A row that is deleted at a move that also loses its `state` still counts, until it is put back with a `used` of 0.
- **Since 0.6.0:** Only a move that the gateway can see drops the point by itself. After any other, [the area holds if the state matters](unused-row-races-gateways-death.md).
- **Test:** `tests/bugs/gateway/moved-gateway-keeps-dropped-point.py`, also with `--deleted`. Both failed without the fix.
