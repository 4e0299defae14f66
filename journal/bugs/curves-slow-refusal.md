# curves-slow-refusal

State: fixed. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** A rural area of 611 buses with 80 rooftops on the Q(U) curve computed for 55 s, and was refused.
- **Cause:** That of [curves-leave-no-room](curves-leave-no-room.md), in periods whose plan breaks a limit too. The last resort then took the time.
- **Fix:** The same. It is now certified.
- **Cost:** It still takes 16 s in the development profile, against 0.4 s with no curves, and its sets are small: the proof pulls their boundaries 60 to 90% of the way in. That is [curves-shrink-weak-sets](curves-shrink-weak-sets.md).
- **Test:** As for curves-leave-no-room.
