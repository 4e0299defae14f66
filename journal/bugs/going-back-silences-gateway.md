# going-back-silences-gateway

State: fixed. Rank 2.

- **Found by:** a model tester, on `f5d75711`.
- **How it showed:** After a takeover and going back, a gateway gave no outputs.
- **Cause:** Incarnations are used again, and the steps left the gateway's record of the highest.
- **Fix:** The steps remove it, as those of a restore do.
- **Cost:** None.
- **Test:** `tests/bugs/gateway/going-back.py --pair`, which fails with `--without-step`.
- **Since 0.6.0:** Going back to 0.4.0 or earlier is not offered, so those steps and that test are gone.
