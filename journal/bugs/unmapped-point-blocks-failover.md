# unmapped-point-blocks-failover

State: fixed. Rank 2.

- **Found by:** a model tester, on `f5d75711`.
- **How it showed:** A passive server had one good point of its own, and was kept. An open breaker went unseen: 125%.
- **Cause:** Any object with good flags counted as a good value.
- **Fix:** Only a mapped value that is believed counts.
- **Cost:** None.
- **Test:** `a_server_is_left_unless_it_gives_a_good_value_that_is_mapped`, in the gateway.
