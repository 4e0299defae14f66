# ties-in-disorder-falsify-fallback

State: open. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** Two revisions of `ties.csv` came in the wrong order, or a later one corrected a switch's time. Both neighbours' fallbacks were then wrong by the whole section until their next readings, with no dispute.
- **Cause:** An area keeps a tie's state, and the registry its history. A lower revision that comes late is never reported, and a higher one can't take a switch back.
- **Tried:** None yet. It needs a command in the registry's log for a past or corrected switch.
- **Test:** `tests/bugs/orders/ties-in-disorder-falsify-fallback.py` and `tests/bugs/orders/ties-in-disorder-falsify-fallback.py --redated`, both expected failures.
