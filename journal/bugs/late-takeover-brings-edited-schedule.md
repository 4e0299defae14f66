# late-takeover-brings-edited-schedule

State: open. Rank 2.

- **Found by:** a model developer, in [the national day](../national-day.md). It was seen once.
- **How it showed:** A machine of the pool lost power at the gate, and its 158 areas were taken over 6 to 9 s later. The schedule came after 87 s, as an edit: up to 1,772 MW out of balance, and with no contingency checked.
- **Cause, from the logs:** The schedulers began again at once for the first takeovers, at 7 s. They learnt of the last 60 only at 60 s, when publishing was refused. The standby's drafts had been refused for those areas from 28 s on. With [so slow a solve](national-gate-solves-three-times.md), too little time was left for another.
- **Tried:** A takeover with the same inputs now [keeps the frozen summary](takeover-voids-frozen-summary.md), so it causes no further solve. A late takeover whose standby has other inputs, or lacks the proof, still needs one.
- **At full size:** On [one day](../national-halved.md#a-pools-machine-is-lost-at-the-gate), 130 of 145 successors withdrew the summaries that they had kept. The schedule came after 32 s and three solves, unedited, with 136 areas on fallback.
  On a day with [the likely fix](successor-forgets-held-energy.md), it came after 6.8 s, and none of the dead machine's areas fell back. But that was 1.6 s before the first takeover, so the fix is still untried at that size.
- **Test:** None for that.
