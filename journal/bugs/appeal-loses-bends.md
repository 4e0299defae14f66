# appeal-loses-bends

State: fixed. Rank 1.

- **Found by:** the model that wrote [appeals](../appeals.md), by checking areas at the edge of refusal. A model tester found it too, in 26 of 82 small feeders. No release had it.
- **How it showed:** `check` refused four of six summaries that had needed an appeal. Their witnesses made exchanges up to 11 kVA from those on record.
- **Cause:** To name a bus in a lateral, a refusal solves the centre again, and forgets how many witnesses there were. The appeal went on from that, and read vertices' terms as edges'.
- **Fix:** It finds the states afresh. And the verifier now confirms a whole appealed summary before it is published.
- **Cost:** One more fast proof for each appeal.
- **Test:** `an_appeal_for_a_bus_in_a_lateral_keeps_the_bends_of_the_exchange`.
