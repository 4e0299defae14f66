# long-queue-holds-other-operators

State: fixed. Rank 2.

- **Found by:** `serving/large-submits-hold-up-others`, on a busy machine. It failed in four runs of seven.
- **How it showed:** Beside one operator's 127 summaries of 3.9 MB, two to four of six other areas fell back. They were those whose replica had over eight uploads queued to be passed on.
- **Cause:** To bound that queue, a replica let no summary in until all that were in it had gone, once it had over eight. One operator can fill it alone, since a turn to arrive ends after 20 ms whether or not the bytes have come. Another operator's small summary then waited for 20 large ones.
- **Fix:** A summary waits for its own operator's, and in a long queue for only the next of each other operator. It waits for none of those that is over four times its size.
- **Cost:** None seen.
- **Test:** `one_operators_long_queue_keeps_another_out_for_one_turn_at_most`, and that script.
