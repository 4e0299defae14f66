# minority-side-area-stays-healthy

State: fixed. Rank 3.

- **Found by:** a model tester, on the real programs.
- **How it showed:** An area that could reach only one replica of three stayed healthy.
- **Cause:** Any answer to a ping counted.
- **Fix:** One must come from a replica that serves. Until it does, the area asks each second.
- **Cost:** An election at the moment of a ping fails `/health` for a second or so.
- **Test:** `tests/bugs/outputs/minority-side-area-stays-healthy.py`.
