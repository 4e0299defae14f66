# large-summaries-starve-small

State: fixed. Rank 1.

- **Found by:** a model tester, before any release had it.
- **How it showed:** Each scheduler's link had 10 Mbit/s. Ten areas had summaries of 3.5 MB, and thirty had 12 kB. The first gate put 8 small areas on fallback, and every later gate put all 40 there.
- **Cause:** Summaries were fetched in no order, four at a time whatever their size. And a fetch went on until its whole list had come, holding the stock, though its cycle had ended or its solve had been given up. So each cycle's time went on the last one's summaries.
- **Fix:** The smallest go first, the window counts bytes, and a summary waits for none that is four times its size. A fetch gives way to a newer list after a second, and a solve that is given up lets go at once. Calls that are still wanted go on, and the others are cancelled.
- **Cost:** On a link that is too thin for all, it is always the largest summaries that fall back.
- **Test:** `small_summaries_overtake_large_ones_even_those_under_way`, `a_call_goes_on_from_one_fetch_to_the_next_while_it_is_wanted`, `a_solve_that_is_given_up_lets_go_of_the_stock`, and `serving/large-summaries-starve-small` in `tests/bugs`. The tester's own script was not kept. By its accounts it played further gates, and also thinned the links after a quick cycle. Ours played two gates on links that were always thin, and so missed [link-thins-after-fast-fetch](link-thins-after-fast-fetch.md). It now plays three, and both cases.
