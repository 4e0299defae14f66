# later-periods-move-first-outputs

State: fixed. Rank 3.

- **Found by:** a model tester's [live exchange](../documents-measured.md#the-fallback), in one of 36 results.
- **How it showed:** An area withdrew a good summary 20 ms after a gate, and was scheduled on its fallback.
- **Cause:** After new input, the search for a schedule's later periods also chose its first period's outputs afresh, though those that stood were right. That search runs after the next summary, which rests on where the first period leaves the stores. So the summary was withdrawn whenever the search ended with other outputs.
- **Fix:** Right outputs stay, and the later periods start from where those leave the stores.
- **Cost:** The later periods of `devices.csv` may end early where other first outputs would have carried them. Nobody follows those periods.
- **What is left:** Outputs that new input has made wrong must still change. If their period is two or more ahead, which takes gates that are closed early, their search queues behind first summaries on a busy machine, and can void one in the same way.
- **Test:** `crates/area/src/runner/tests/searches.rs`, seen to fail without the fix. It shows that cause. The tester's own run was not repeated.
