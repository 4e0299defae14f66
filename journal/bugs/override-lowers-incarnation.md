# override-lowers-incarnation

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** `force-join` lost five handovers of a pool's area, which then ran as incarnation 2 where 6 had been seen. A control system that follows the manual ignores all its outputs, though it is scheduled and passes.
- **Cause:** An incarnation is the registry's last one plus one. The area's own record knows a higher one, but isn't asked. By reading, a pair's or a pool's gateway is misled too.
- **Fix:** A copy whose claim gets an incarnation that its record, or the other copy's, has already reached claims again with its own token until it is above that. It writes nothing meanwhile. The registry and its formats are unchanged.
- **Rejected:** A jump of every area's incarnation at the override. It would fence each running area even where the override loses nothing, and no jump is sure to be large enough.
- **Cost:** One write and one event on the timeline for each lost start. If every record of the area is lost as well, only the control system knows the number, and it must forget it as after a restore.
- **Test:** `tests/bugs/copies/override-lowers-incarnation.py`.
