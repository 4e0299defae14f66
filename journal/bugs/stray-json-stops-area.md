# stray-json-stops-area

State: fixed. Rank 2.

- **Found by:** a model tester, on `b3e9b090`. The fix of [misnamed-network-goes-unseen](misnamed-network-goes-unseen.md) caused it.
- **How it showed:** A pool's tar file had a `manifest.json` for an area. After 10 s that area withdrew its outputs and its summary, until its network was delivered again.
- **Cause:** Any `.m` or `.json` that the settings don't name counted as a refused network, with no look at its bytes.
- **Fix:** It counts only if it has the network's name but for case or folder, or has a word that every MATPOWER case or pandapower network has (`inputs/unread.rs`). It isn't parsed, so a faulty or cut network still holds the area. The judge decides this, so it covers `PUT`, `deliver` and files that are already kept.
- **Cost:** A stray is still kept, and gets 202. A file under a wholly other name that is cut before those words holds nothing.
- **Test:** `tests/bugs/deliveries/stray-json-stops-area.py`.
