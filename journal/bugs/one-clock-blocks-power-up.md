# one-clock-blocks-power-up

State: open for a clock that is ahead. Rank 2.

- **Found by:** a model tester, on `33974ee`.
- **How it showed:** After a power cut, one of five replicas had a clock three days back, from before the certificates. The other four
  waited for it.
- **Cause:** A starting replica has no agreed time, so it judges handshakes by its own clock and is silent. A start of all needs every
  answer.
- **Fix:** No handshake is judged by a time before the process's own certificate was issued. That leaves a clock past the certificates' end,
  or one that is back while the others' certificates are over a day newer than its own. To ask the others for the time, it would have to
  trust certificates that it takes to be invalid. Setting the clock, or `admin force-join`, ends the wait.
- **Cost:** None.
- **Test:** `tests/bugs/history/one-clock-blocks-power-up.py`, which is an expected failure with `--ahead`.
