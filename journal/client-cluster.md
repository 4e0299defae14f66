# Which cluster a client is of

## The problem

A rehearsal has the live cluster's authority and a later era. Model testers ran one on machines that clients still listed, and it took their writes.

## What was built

A client asks every address before its first call, chooses a cluster, and names it in each call. Once most configured addresses have given that cluster, or most of its own members
with no rival in sight, the choice is kept beside the key. Until then the earliest era wins. Only the chosen design was built.

| option | why not, or why |
| --- | --- |
| Keep the first cluster heard | A test cluster that answers first would shut out the live one |
| Only on the configured addresses' word | A client whose replicas have mostly been replaced would never keep one, and it is the one at risk |
| Keep it until the config changes | A trial that is wiped and formed again at the same addresses would strand every client |
| **Also let go when another cluster serves at most members' addresses, and none of its own answers** | Chosen. A rehearsal runs where members *were* |
| Put the identity in each config | 380 edits, and a new step for every operator |

A client that slept while most replicas were replaced could not tell a rehearsal on the old machines from a cluster that was formed again. Nor could a new client with such a config.
So a rehearsal's identity now says what it is.

| a client takes a rehearsal | why not, or why |
| --- | --- |
| If it is at every configured address | An old config, whose three machines all rehearse, is the very config that the rehearsal's own clients have |
| If no configured address was ever a member's | Snapshots keep no former addresses, and a client may come through a gateway |
| **If its config says `rehearsal = true`** | Chosen. Such a client in turn takes no live cluster. `force-join` needs no such line, since it names its replica |

## Members that move

Only the other replicas' configs know the new address. Reporting those in place of the log's would send clients to a private network, so both are given.
A client calls each member at one address, since a scheduler counts a clock for each. It tries the others only while the member is silent.
If its config reaches the member through a gateway, it tries only addresses that are new since it last answered there.
