# threads-shrink-sets

State: fixed. Rank 2.

- **Found by:** a model tester, on `59979ae`.
- **How it showed:** On eight threads, one period of a town mesh kept 16% of what one thread gave.
- **Cause:** The spare standing use was split evenly between threads, but dark periods need nearly all of it.
- **Fix:** [One route](../threads.md) for any number of threads, with the spare use granted afterwards.
- **Cost:** Strained areas take up to about half as long again on one thread.
- **Test:** `eight_threads_give_the_same_summary_as_one` and `a_walk_that_spreads_to_spare_cores_gives_the_same_summary` in `crates/summariser/tests/summaries/steadiness.rs`.
