# verifier-refuses-play

State: fixed. Rank 3.

- **Found by:** a model reviewer, in 1 of 883 random areas with regulators, before any release had it.
- **How it showed:** The verifier refused a fresh, safe summary: "its witnesses miss by more than its tolerance". That tolerance was 88 VA, and the area's load error was 25%.
- **Cause:** The prover and the verifier each bound the dead bands' play in their own way, and the tolerance left the verifier only 5% more. It needed between 5 and 25%. Why was not traced.
- **Fix:** The first 0.5 kVA of the play counts twice. This is a margin, and no proof that the two always agree.
  Taking the verifier's gains star by star didn't help. A margin of 25% did, but makes large tolerances a fifth larger.
- **Cost:** Up to 0.5 kVA more tolerance in an area with a regulator.
- **Test:** None in the repository. The reviewer's area was summarised and verified again by hand, and was not kept. With the fix taken out, the verifier still confirmed all of 677 small random areas with regulators, at load errors of 25 and 60%.
