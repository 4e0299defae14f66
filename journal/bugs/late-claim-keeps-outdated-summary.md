# late-claim-keeps-outdated-summary

State: fixed. Rank 1.

- **Found by:** a model tester, who tried [the changes to pools](../pool-tail.md) before their release.
- **How it showed:** The active machine died after the gate. The standby's first claim was slow, and it got a new forecast meanwhile. The schedule named the summary from before that forecast.
- **Cause:** The first claim asked to keep the summary, and arrived late. The last one didn't ask, and was answered as a repeat of it. The copy went by the last, so it saw nothing to withdraw.
- **Fix:** If any of its claims has asked to keep the summary, the copy takes that to be current, and withdraws it unless it answers its input.
- **Cost:** Sometimes one needless withdrawal of a summary that is stale already.
- **Test:** `tests/bugs/copies/late-claim-keeps-outdated-summary.py`.
