# gate-ignores-mended-area

State: fixed. Rank 3.

- **Found by:** a tester who followed the guides. No release has it.
- **How it showed:** An area started before its first reading. Once that came, gates with `max_fallback_mw = 0` still closed without it, six times, until it had saved a summary.
- **Cause:** No gate waits for an area that has said that it can't certify, and only a summary took that back.
- **Fix:** An area whose missing, old or refused input is mended tells the registry that a summary is coming, unless its last attempt at one failed.
- **Cost:** One more write after each such mending. An area whose network could not be certified is still not waited for until it has saved a summary, since it can't know that the next attempt will do better.
- **Test:** `crates/area/tests/ties/awaited.rs`.
