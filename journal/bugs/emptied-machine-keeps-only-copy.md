# emptied-machine-keeps-only-copy

State: fixed. Rank 1.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** `pool drain m3 --empty` said that m3 had no area left, while it ran behind a cut link with the only copy of a list that had got 202.
- **Cause:** The command took a machine that it couldn't hear for a dead one.
- **Fix:** It succeeds only on that machine's own report. While another machine hears it, the command waits and names the link. If none does, it fails once no area depends on the machine, and says what may be lost. [The design](../pool-says-what-it-knows.md).
- **Cost:** Draining a dead machine now exits 1, which is an upgrade step.
- **Test:** `tests/bugs/copies/emptied-machine-keeps-only-copy.py`, `tests/bugs/copies/drain-ends-on-the-machines-word.py`, and the tests in `commands/pool/drain.rs`.
