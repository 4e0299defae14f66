# backlog-keeps-new-proofs-from-store

State: fixed. Rank 3.

- **Found by:** a model tester, on `215113ca`.
- **How it showed:** A store of 50 ms a call was added to an archive of 960 proofs. A new proof wasn't stored after 150 s.
- **Cause:** One look listed the archive once, and sent all of it.
- **Fix:** It looks for new proofs every 30 s meanwhile, and reports any fault then. A long look shortens the rest before the next.
  Ending the look at a time limit would let one slow failure keep out all the older proofs.
- **Cost:** None.
- **Test:** `a_new_proof_does_not_wait_for_a_backlog`. The tester's script failed without the fix, and takes three minutes.
