# coupler-out-overload

State: open. Rank 2.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** PGLib's `case39_epri` at half load, with a coupler out, is published with 4.11 MVA of overload. `0e0760a` has 0.09.
- **Cause:** Not traced.
- **Fix:** Not yet tried.
- **Cost:** None.
- **Test:** None yet. The tester's script needs PGLib's data, which this repository doesn't hold.
