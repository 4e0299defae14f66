# late-withdrawal-costs-solve

State: open. Rank 3.

- **Found by:** the third and fifth [national runs](../national-cycle.md). A live exchange of SimBench areas had shown it once, 20 ms after a gate.
- **How it showed:** A generated area of the pool saved a full summary 10 s before the sixth gate, and withdrew it 8 s after, with no new input. It fell back, and the whole cycle was solved again, in 12 s. The same area was named at the same gate in both runs.
- **Cause:** Not shown. In the SimBench case, the area had just finished mending the running period's outputs for a storm. That probably moves its stores' projected charge out of what the summary allows, and on a busy machine it can come late.
- **Fix:** None yet. The withdrawal is the safe thing to do. The mending could come before the summary, and a few late areas could be edited out of the schedule without a second solve.
- **Test:** None. It has needed a national schedule's setpoints.
