# verifier-refuses-play

State: fixed. Rank 3.

- **Found by:** a model reviewer, in 1 of 883 random areas with regulators, before any release had it.
- **How it showed:** The verifier refused a fresh, safe summary: "its witnesses miss by more than its tolerance". That tolerance was 88 VA, and the area's load error was 25%.
- **Cause:** The prover and the verifier each bound the dead bands' play in their own way, and the tolerance left the verifier only 5% more. It needed between 5 and 25%. Why was not traced.
- **Fix:** The first 0.5 kVA of the play counts twice. This is a margin, and no proof that the two always agree.
  Taking the verifier's gains star by star didn't help. A margin of 25% did, but makes large tolerances a fifth larger.
- **Cost:** Up to 0.5 kVA more tolerance in an area with a regulator.
- **Test:** `a_small_play_leaves_the_verifier_room_to_bound_it_a_quarter_higher` tests the margin, since the reviewer's area was not kept and we found no other.
  With the fix taken out, the verifier refused none of about 5,500 small random areas for this. Its first bound was up to 6% above the prover's, but in 1,839 areas its sharpest never was.
