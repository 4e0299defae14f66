# gateway-restart-ends-second-link

State: fixed. Rank 1.

- **Found by:** a model tester, on `d048e761`.
- **How it showed:** After a restart, a meter that only a source's second server had was never read again. A breaker that had never been good at the first one tripped unseen: 125%.
- **Cause:** Only a point that had once been good opened the second link.
- **Fix:** Any point with no good value does.
- **Cost:** A used point that no server has keeps the second link open.
- **Test:** `tests/bugs/gateway/gateway-restart-ends-second-link.py`, also with `--breaker`.
