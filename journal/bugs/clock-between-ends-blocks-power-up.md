# clock-between-ends-blocks-power-up

State: fixed. Rank 3.

- **Found by:** a model developer, by reading, while fixing [one-clock-blocks-power-up](one-clock-blocks-power-up.md). A model tester showed it on `55ec382`.
- **How it showed:** Two replicas' certificates have 20 days left, and the third's has been rotated. In a power cut its clock goes 30 days ahead. It completes no handshake, so all wait.
- **Cause:** That is just what it would see if theirs had expired.
- **Fix:** A starting replica whose clock no other bears out asks for the time on a connection of its own, which judges certificates by the last cycle in its log. Nothing else travels there.
  It takes two answers to outvote its clock, so one expired key can't vouch for itself. The cluster's identity plays no part. To pin members' keys and only warn of their end was rejected, since a replica's certificate would then never end.
- **Cost:** Two unrevoked replica keys that have both expired since that cycle can mislead a starting replica about the time. A replica that has also lost its log still waits, as does a cluster of two.
- **Test:** `tests/bugs/serving/clock-between-ends-blocks-power-up.py`, which was an expected failure. With `--expired`, the certificates have really ended, and none may serve.
