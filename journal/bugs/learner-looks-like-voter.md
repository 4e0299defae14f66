# learner-looks-like-voter

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A replica that was never promoted looked like the rest in `status`.
- **Cause:** `Health` didn't say who votes.
- **Fix:** It lists the voters. `status` marks a replica that isn't one, and there is a gauge to alert on. Its `/health` still passes.
- **Cost:** None.
- **Test:** `tests/bugs/saved/learner-looks-like-voter.py`, which showed the bug on `0e0760a`.
