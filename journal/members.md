# How clients follow the members

## The problem

A client dialled only what its config file listed when it started. A model tester replaced all five replicas in turn, as the manual says, and
the exchange stopped with five healthy replicas ([replaced-cluster-strands-clients](bugs/replaced-cluster-strands-clients.md)). And
[former-cluster-returns](bugs/former-cluster-returns.md) was called unfixable, which is true of the replicas alone: the clients were there
when the cluster grew, and are not rolled back with it.

## Hearing of a change

| option | outcome |
| --- | --- |
| Read the config file again | Not built. It takes an edit in 380 files of 40 companies for each replacement, and refuses no former cluster |
| Ask with the revocations, every 25 s | Chosen. It adds one ping to a connection that is made anyway. Sent at once, that ping reached revoked replicas, which a test caught. So it waits for a majority's revocations. Alone it is too slow, since a small cluster replaces a replica in seconds |
| Ask at once when any ping shows other members | Added. Areas ping every second, and schedulers ten times as often. Each distinct piece of news sets off one enquiry |

A member is dialled at the cluster's address for it only if no configured address has answered under its number. Operators may reach
replicas through gateways, and the fault tests cut links at proxies, which a client must not go round.

## Refusing a former cluster

A membership is ordered by its era, and then by the index of the entry that set it. Terms and commit indexes won't do: a former cluster
elects and commits too, and in time passes any figure that a client holds.

| option | outcome |
| --- | --- |
| The client pings each new connection before it uses it | Not built. It costs a round trip at each failover, and a replica that hasn't joined yet can't be judged |
| Each call carries the latest membership seen, and the replica compares | Chosen. It needs no state for a connection, and is one line in any gRPC client |
| A replica that is told of later members stops | Not built. Any area could then stop the exchange by lying |

## What could go wrong

A wrong memory would stop a client for good, which is worse than the bug. The first sketch kept the highest membership ever heard, and fails
three of these.

| case | rule |
| --- | --- |
| A stolen replica key claims a huge index | The memory rises only to the least of the serving answers in one enquiry. Revoked holders' answers don't count |
| A trial, formed later, runs at a listed address | A configured address can lead back to an earlier era, but not below what was seen in that era |
| A rehearsal of a restore names the live replicas as its members | An address that was only learnt can't lead to an earlier era, and the live replicas refuse the rehearsal's header |
| One key is used for a rehearsal and for the live cluster | A saved roster counts only for a config file that shares an address with it |

## What remains

A client that never saw the later members, or whose `identity` folder is read-only and which has restarted, can't refuse a former cluster. Nor can one
that follows 0.3.0's API and sends no header. The seeded simulation has its own transport, so it covers none of this: the roster's rules have unit
tests, and the rest is tested on real processes.
