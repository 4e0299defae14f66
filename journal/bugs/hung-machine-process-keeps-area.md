# hung-machine-process-keeps-area

State: fixed. Rank 1.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** Only `flexgate areas` was paused. No standby took over in 70 s, the stream's last rows gave 125%, and the area was scheduled for the wrong network.
- **Cause:** Everything reaches an area through that process, but the registry hears the area directly.
- **Fix:** The machine writes a byte a second to each area's standard input. After 5 s without one the area has a fault, and after 5 s more it gives way, whatever its standby's own trouble. The unit has a watchdog of 30 s. [The design](../pool-says-what-it-knows.md).
- **Cost:** One more wake-up a second for each area. An area with no standby runs on out of reach until the watchdog acts.
- **Test:** `tests/bugs/copies/hung-machine-process-keeps-area.py`. The unit has not been run under systemd.
