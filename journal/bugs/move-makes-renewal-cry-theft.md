# move-makes-renewal-cry-theft

State: open. Rank 3.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** With certificates of three minutes, two of three areas that had been moved logged that another copy had renewed their keys, and advised revoking them. Each renewed later.
- **Cause:** A key may have two lines of renewals. That of a copy which has left still counts until a quarter of its certificate's life is left.
- **Tried:** None yet.
- **Test:** None. It was seen in one run of nine minutes, and a move must fall at the right time in a certificate's life.
