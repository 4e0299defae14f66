# far-link-defeats-clock-check

State: fixed. Rank 3.

- **Found by:** a model tester, on the real programs.
- **How it showed:** An area whose clock was 10 minutes fast restarted on a link with a round trip of 0.3 s. It dropped the running period, and then idled its battery.
- **Cause:** The first check of the clock got 0.5 s, with the handshake.
- **Fix:** At a start it gets the 2 s that any replica has to answer.
- **Cost:** None. On a link that is slower still, the batteries idle until they are read.
- **Test:** `tests/bugs/outputs/far-link-defeats-clock-check.py`.
