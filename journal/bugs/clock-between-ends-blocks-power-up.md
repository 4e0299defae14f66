# clock-between-ends-blocks-power-up

State: open. Rank 3.

- **Found by:** a model developer, by reading, while fixing [one-clock-blocks-power-up](one-clock-blocks-power-up.md). A model tester showed it on `55ec382`.
- **How it showed:** Two replicas' certificates have 20 days left, and the third's has been rotated. In a power cut its clock goes 30 days ahead. It completes no handshake, so all wait.
- **Cause:** That is just what it would see if theirs had expired.
- **Fix:** None. To ask them for the time would let an expired key vouch for itself.
- **Cost:** None.
- **Test:** `tests/bugs/history/clock-between-ends-blocks-power-up.py`. It is an expected failure.
