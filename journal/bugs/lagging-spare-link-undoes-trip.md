# lagging-spare-link-undoes-trip

State: fixed. Rank 1.

- **Found by:** a model, by reading.
- **How it showed:** A source's second server lagged, and told of a closing after the first had told of the later trip. The breaker counted as closed until the next round, up to a minute later.
- **Cause:** [Any move on the second link counted](spare-link-hides-trip.md), and nothing asked the first.
- **Fix:** Such a move has the first link asked at once. If its time tag is before that link's last word, it doesn't count meanwhile. One with no tag counts until the answer, since it may be a trip that is sent there alone.
- **Cost:** A true move whose source's clock lags may wait for that answer, or for 2 s of silence.
- **Test:** `a_move_on_the_spare_link_has_the_main_one_asked_and_counts_unless_it_is_older_than_that_ones_word`.
