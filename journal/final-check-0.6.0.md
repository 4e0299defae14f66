# The last independent check of 0.6.0

A model that wrote none of the code listed the promises, and wrote its own soak and checker. A seed is 130 s of kills, pauses, old and empty disks and drains, on three or five replicas, two schedulers and a pool of three machines with 12 areas. The checker caught all 23 breaches that were planted in its records. It has no cuts or clock jumps, which only the drills covered.

| program | seeds | faults | gates | what the records showed |
| --- | --- | --- | --- | --- |
| `b73989cf` | 41 | 1,349 | 1,241 | No numbered promise broke. Two seeds [lost a proof](bugs/returning-copy-keeps-proof.md). Seven more were ended with no verdict |
| `7aca5e9e` | 14 | 372 | 338 | No numbered promise broke. One seed left a proof in no archive, and six had a gate of 22 to 38 s, against the checker's limit of 20 |

Those six gates fell in one minute, while ten soaks and five upgrades shared ten cores. Overload is the likely cause, but that isn't proved. Four new seeds at a lighter load had no gate over 4.3 s.
One seed settled only after its 202s were sent again, which is unexplained. Three early seeds held only after the checker was corrected.

Of 49 drills with generated faults on those two programs, 47 passed. The other two [failed their timely gates](bugs/starved-leader-lingers.md).
A live exchange of each release from 0.1.0 to 0.5.0 upgraded to both with nothing lost. Those had no gateway, console, pool or object store.
