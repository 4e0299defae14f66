# Leads about the registry and its clients

Testers, all models, left these untried. Each line says what a model developer then did, and what came of it.

| lead | tried | outcome |
| --- | --- | --- |
| One of two voters restarts with its clock past the certificates' end | A script | Real, and fixed: `late-clock-of-two-stops-all` |
| Repeats of a large summary use up an area's allowance, so its heartbeats may lapse | Reading | True. Heartbeats now have credit: `uploads_that_use_up_an_allowance_stop_no_heartbeat`. The allowance itself bounds the repeats at 1 MB a second for each replica |
| A silent or unlisted area is told that the scheduler could not use its summary | Reading | True, and harmless. Its part of a schedule has only the reasons that areas of every release can read. The schedule and the API give the exact one |
| Clearing an empty input punches a hole of no length | Reading | Fixed before |
| A spare that lists no other replica never doubts its clock | Reading | True. Now only a cluster's one voter is sure alone. It has no test |
| A `PUT` is dated after its draft's sync. One date far ahead is passed on to later files | Reading | The code that they name was replaced when deliveries got their log. A date far ahead now says nothing of the order |
| A lagging replica answers `RULE_ACTIVE` to the repeat of a `Claim` that took effect | Reading | Possible, and harmless. The API says to repeat such a claim each second, and the replica takes it once it has caught up |
| Orders use up the refreezes | Its script | Fixed before: `orders-use-up-refreezes` |
| A list of years of history in a bucket may never fit a call | Reading | It stops at its limit, and reads no page outside its cycles. So it can be slow, but is never wrong, and fewer cycles always work. It is untimed |
| 0.3.0 accepts any role that a replica's key signs | Its script | Real: `going-back-lets-replica-sign-admin` |
| A scheduler of 0.3.0 can't publish for a silent area | Reading | The upgrade's steps restart both schedulers before the next gate, so none has to |
| A short first certificate counts as ending | Its script | Real, and fixed: `renewing-certificate-raises-alert` |
| A buyer's area reads the seller's payments | Reading | Fixed before: `buyer-reads-sellers-payments` |
| A command that root runs leaves `members-1.json` to root | Running one after the fix | True. The file now goes to its folder's owner, as keys do |
| A stray `load.csv`, `meters.csv` or `contingency.csv` is newly refused at a scheduler | Reading | Meant: each looks like a misnamed list, and the refusal names it |
| A leader's memory had not levelled off | Two runs with 4 areas, and a third under `heaptrack` | No leak was found. Over 4,000 cycles a follower's live heap stayed between 3.6 and 4.9 MB at ten evenly spaced times. A leader's anonymous memory was 30 MB at cycle 1,500, 44 at 10,000, and 45 from 11,500 to 14,000. With larger summaries it was still rising by under 1 MB in 1,000 cycles at 9,000. That is probably the allocator's, but no leader's heap was traced |
| `revoke --keep` misses an unrecorded certificate that is dated over a day ahead | A script | Real, and fixed: `rotation-or-sale-misses-certificate` |
| A sale's revocation goes by date alone | The same, with `--sale` | Real, and fixed with it |
