# study-differs-from-published

State: open. Rank 3.

- **Found by:** a model tester, on `daff40f1`. `3ab0db88` does the same, and 0.5.0 doesn't.
- **How it showed:** On `case588_sdet` with ramps and 40 contingencies, `study` with no edits gave a cost that was 260 to 1,330 above the published 657,000.
- **Cause:** Not traced. A schedule that [went on from a rehearsal](../head-start.md) also depends on the order in which summaries came, but that came after `3ab0db88`.
- **Fix:** None yet.
- **Test:** None in the project.
