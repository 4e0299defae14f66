# hopeless-search-holds-up

State: fixed. Rank 2.

- **Found by:** a model developer, after the fixes to the area's outputs, which brought it in.
- **How it showed:** On a city's mesh, a search for a setpoint that was 30 MW out of reach took over 30 s. The alarm had no shortfall until then, and outputs for mended input waited for it.
- **Cause:** Every way of searching aimed four times, with a proof for each try, and then a summary was made to borrow from, twice. A course ran one search at a time. The first guess, that no dispatch was safe at all, was wrong here, though such days were slow too.
- **Fix:** A search for older input holds up a new one for a second, unless two are running. A search that ends a tenth of the area's size away stops, and borrows only if losses taken on purpose could help. One for a day that is far past its limits stops at once. A schedule that its proof can't carry is first tried with no room for error, which needs no proofs. That still left the tester's script without a shortfall, so the alarm now takes the proof's own while the search goes on.
- **Cost:** On that mesh, in a debug build on a busy machine, the search with no room for error fell from 13 s to 0.4 s, and the one with room from 20 s to 4 s. They take 5 and 9 s for an import that is out of reach. A reachable exchange near the limits can still take 10 s, and wrong outputs are withdrawn meanwhile.
- **Test:** `a_search_for_older_input_holds_up_no_new_one` in `crates/area/src/runner/tests/live.rs`, and `a_search_for_an_exchange_far_out_of_reach_ends_soon` in `crates/summariser/src/hold.rs`, which counts the tries. Both were seen to fail with the fix taken out, as was `an_alarm_has_its_shortfall_before_a_slow_search_ends`, beside the first. The script of `slow-aim-leaves-other-unguarded` then held unchanged, once, on a release build. On a busier machine or a debug build it gives no verdict, since its first summary takes over 30 s.
