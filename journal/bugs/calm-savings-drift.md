# calm-savings-drift

State: fixed. Rank 3.

- **Found by:** `bench/cycles.py --against`, which a model wrote, with 24 areas of seed 11.
- **How it showed:** By the sixth calm cycle, the schedules saved 0.9% less than on `3ab0db88`, and 3.5% less with end charges. Two areas' sets were 4.0% and 4.6% smaller, each in one cycle.
- **Cause:** Two rules. The levelling's arrears went into a few shared periods, which put them later and left some undone. And an end charge was a debt even where a class's batteries owed unlike shares or were off level, which cost one area up to 6% of its sets and a quarter of its stores' value.
- **Fix:** [Each store makes up its arrears at once](../levelling.md#why-the-shared-periods-were-undone) again, and [a dear debt gives way to the ramp](../end-charge-debt.md#a-debt-that-is-dear).
- **Cost:** The sixth calm cycle takes about a third more of the areas' processor time. The first is about as it was.
- **Test:** `arrears_are_made_up_at_once_and_not_after_the_levelling_that_was_begun` and `batteries_that_are_a_little_off_level_keep_their_window_at_the_end_of_the_day` in the summariser. Both failed without their fix.
