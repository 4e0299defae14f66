# later-outputs-starve-summaries

State: fixed. Rank 1.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** The third storm in a row took eight times as long as the first, with no fault. Eighteen searches ran at once on five cores.
- **Cause:** A new forecast left the stores short for a later period, and mending stepped back up to 48 times. The search never renewed its turn, so more started. It ran five steps of niceness above summaries, and went on after its schedule was replaced.
- **Fix:** A search for later periods has a rank of its own, behind every summary, and a summary's niceness. It looks at the board between its steps, and ends once its input or its schedule is replaced. Its mending has a budget of work for the day. A verification has none, so no result changes.
- **Cost:** On a busy machine, later periods are written later. Where the budget runs out they end early, with the warning `schedule`.
- **Test:** `a_search_for_later_periods_ends_when_its_input_or_its_schedule_is_replaced`, `work_at_leisure_gives_its_core_to_a_summary_at_its_next_pause` and `a_search_ends_at_the_first_pause_that_says_so`.
