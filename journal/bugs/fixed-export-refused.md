# fixed-export-refused

State: open. Rank 2.

- **Found by:** a model tester, with its own generator.
- **How it showed:** Four of 36 areas are refused at noon, though the worst stated errors take a branch that exports fixed generation to only 94 to 99% of its rating. The message says that only the error's room is lacking.
- **Cause:** The proof bounds the branch's flow and its voltage apart. So it takes the plants' whole output together with the fall of voltage that their shortfall would cause.
- **Fix:** None. It needs one bound on both, in the verifier too. Keeping a shortfall's direction through a lateral's losses took only 0.003 to 0.008 off an excess of about 0.025
  ([the patch](../alternatives/shortfall-keeps-its-direction.patch)). Trying the plan itself as the centre changed nothing.
- **Cost:** None.
- **Test:** None.
