# Drafts: publishing and verifying behind the check of contingencies

## The problem

After the last step, a national solve still checks every contingency, which takes about 1.5 s on eight cores and moves only generators. Storing and checking the setpoints came after that, and then each area's verification, at about 43 ms. Both need only the setpoints.

## The options

Only the last was built.

| design | verdict |
| --- | --- |
| Publish before the check, and amend | An area could follow a schedule that is then found insecure |
| A draft in the log | It would need rules for two schedulers, refreezes and restores, though nothing rests on it |
| An area keeps the draft's verdict, if the part and the input are the same | Whoever adds an input to a verification would have to remember that comparison, or a wrong result is reported |
| **An area verifies the draft and throws the verdict away** | Its searches already remember their work by input, proof and setpoint. The real verification is then the usual code, and finds that work done |

A share names only its cycle, and not the header or the grid. So a draft's shares are the schedule's own pieces, and publishing sends only those that differ.

The scheduler waits 50 ms before it offers one. A solve that ends sooner would gain nothing, and areas would verify twice. It offers three at most for a gate, since every replica writes each to its disk.

## Figures

[The figures](../docs/figures/registry.md#publishing) have the gain in publishing. The gain in an area's verification was not measured by itself, and no fleet has been timed with and without drafts.

A model tester played 48 gates with faults, 14 of them between the draft and the publication. No area followed a draft after a skip, a hold or new input.
In the simulation half of the publications have a draft, three in ten of those are for other setpoints, and some are left to grow old.
