# The client and the service

## The problem

380 processes must each get away from a dead, paused or silently cut replica in about a second, even
while they wait on a long poll. They must not make a saturated cluster worse by sending uploads again.

## Any replica, not the leader

Followers pass writes on and serve linearizable reads, so each client keeps to a replica of its own
choosing. A dead leader then drops a fifth of the connections, not all, and uploads spread over five
machines. The price is one more hop for four clients in five. Following the leader was not built.

## Pings against timeouts

Both were built. `alternatives/client-timeouts.patch` gives each attempt 1 s, doubling, and polls for
0.5 s at a time. The one kept pings its replica while a call waits, and moves only if another replica
answers first.

380 uploads of 400 kB, with the clients and five replicas all on two cores of a busy machine
(`taskset -c 30,31 fan_in --kilobytes 400`, development profile, two runs each):

| client | all saved | a small write meanwhile, p99 |
| --- | --- | --- |
| timeouts | 3.0 s, 6.4 s | 1.9 s, 4.8 s |
| pings | 1.9 s, 1.9 s | 1.4 s, 1.4 s |

Pings aren't free: 380 idle clients and their replicas use half a core between them. HTTP/2 keep-alive
would be cheaper, but it can't see a replica that is up and cut off from its peers, and a simulation
without sockets doesn't have it.

**Bugs found.** The first version gave the other replicas 0.8 s to answer, and then started again. With
a silent replica and a cluster slower than that, it stayed for 30 s. A test on the paused clock found
it. Now the pings race, and the client's own replica has a head start. Also, a poll that began before a
rotation was denied once the old certificate was revoked. It is now repeated with the new one.

## A flood

The guess was that refusing calls over the limit at once was enough. But a refused upload has already
been sent and decrypted, and a flooder just sends the next. Now a refusal waits 0.25 s with the body
unread, so the flooder's own HTTP/2 window fills. With one area keeping 64 uploads going at each replica,
on 32 quiet cores (four runs each; the first row is the commit "Measure idle clients, a paused replica
and a flooding area"):

| refusal | replicas' CPU | the other 380 save in |
| --- | --- | --- |
| at once | 3.6 to 4.5 cores | 0.69 to 1.19 s |
| after 0.25 s | 0.55 to 0.57 cores | 0.59 to 0.82 s |
| no flood | | 0.72 to 0.82 s |

## Checking a schedule

All 380 summaries are read, decoded and checked when a schedule arrives. Decoding them at the gate would
hide that, but a replica would have to hold 200 MB of numbers. So each replica takes a share instead.

## A revoked replica

A client can't ask the replica that it doubts, and can't believe the others' bare word either, or one
stolen key could revoke them all. So the authority signs each notice, and the log only carries it.
Short-lived certificates or stapled proofs would also stop a thief who controls the network, but they make
every call depend on clocks, which may jump. Each enquiry has a connection of its own, since keeping one
to every replica would multiply their connections by five.

Python's `grpcio` shows a client neither its server's certificate nor a way to check a revocation list. A
separate TLS handshake shows the certificate, but a thief could relay that one connection to an honest
replica. So each replica's certificate also has a name made from its serial number, and the gRPC channel
requires the name that the handshake found. Another gRPC library would have made the client asynchronous.

## Wire types

Generated protobuf types in the ledger would make every field optional. JSON inside gRPC would leave
other languages with no types. So there are two sets of types with the same field names, and a macro
that takes one line for each pair. The compiler rejects a field that is missing on either side.

## Keys

The certificate library's default is P-384, which a profile showed at about 6 ms a handshake. Keys are
now P-256. A key and its certificate share one file, so a rotation can't be seen half done.
