# written-out-line-end-empties-list

State: fixed. Rank 1.

- **Found by:** a model tester, on `d048e761`, among 58 odd forms of `outages.csv`.
- **How it showed:** `echo "id,note\na,fault"` writes one line, with a backslash in it. That counted as an empty list, so the device stayed in service.
- **Cause:** A header with no rows may have notes, and `note\na` passed as one. [The first fix](joined-lines-empty-list.md) looked only for line ends that were lost.
- **Fix:** With no rows, a name that has a backslash is refused.
- **Test:** `a_header_alone_empties_a_list`.
