# starved-leader-lingers

State: open. Rank 3.

- **Found by:** a model tester, in 2 of 19 drills of `generate --drill grey`. One was `--areas 20 --buses 40-150 --seed 7706 --replicas 5 --cycles 6`, and the other had seed 8801.
- **How it showed:** A starved leader handed over 3.8 s and 7 s after the fault, where the manual says about 2 s. Writes took a second meanwhile. One and three healthy areas fell back, and the second drill's gate was late. No numbered promise broke.
- **Cause:** Not traced. Each drill's processes shared three cores of a busy host, so the followers may have been slow too.
- **Fix:** None yet.
- **Test:** None. Neither seed was run again.
