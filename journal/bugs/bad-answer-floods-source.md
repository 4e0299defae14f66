# bad-answer-floods-source

State: fixed. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** A source that answered with the cause 37 and old time tags got 49,000 to 109,000 interrogations in 10 s.
- **Cause:** Each doubted state called for an interrogation, with no pause, so each answer called for the next.
- **Fix:** Outside its rounds a station is asked at most once a second. While its answers themselves call for more, the gap doubles, up to 10 s. One gap for both was weighed: it would make a true event wait behind the echoes.
- **Cost:** A doubtful event just after an interrogation waits up to a second for the next.
- **Test:** `nothing_that_a_source_sends_floods_it_with_interrogations`. The tester's script fails on 0.5.0.
