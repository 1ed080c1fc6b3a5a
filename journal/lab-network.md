# How the lab cuts and shapes the network

## Problem

Heal time includes detection, so a cut must look like a dead link: no error, no reset, and TCP's real back-off. Cuts must
separate any two of 400 servers, clients must keep working, several clusters must share a machine, and the kernel at hand has
no netem.

## One namespace, one loopback address a server

A namespace for each server needs 400 veth pairs and a neighbor table beyond Linux's default limits. It was not built. One
namespace with an address for each server needs only address sets in nftables, and moved 100 MB in 205 ms within a site.

Clients enter through one veth pair. Its addresses are in 127.77.0.0/16, through `route_localnet` and a route in the `local`
table. With a private range, a load generator that outlived the namespace would send its packets to the default gateway.

## Where to drop

The output hook reports a drop to the sending socket, so the rules are in the input hook. We expected this to change TCP's
retransmission timing. For an established connection it did not: after a 15 s cut, the pending byte arrived 11.6 s after the
heal with an input drop (8 packets dropped) and 11.35 s with an output drop (7), in one run each. The input hook stays because
it is silent by construction, and the figure shows why servers must redial instead of waiting for TCP.

With a link, a drop at the receiver alone would let a packet that was sent up to one delay plus one queue before the heal
arrive after it: up to 0.9 s off a satellite heal. So the sender's output hook sets the TTL to 0, which is no error, and the
emulator discards such packets.

## Links

| Option | Verdict |
|---|---|
| netem | Absent from the kernel |
| htb or tbf | Rate only: no delay or loss |
| A TCP proxy | Hides loss and slow start. Used only in the rootless demo |
| A user-space queue on a TUN device | Built |

Policy routing sends packets between linked sites' /16 prefixes to one TUN device, ahead of the `local` table. The emulator
computes each packet's arrival time when it reads it, so timer errors do not accumulate into the rate. `docs/internals/lab.md` has the
measurements: the round trip is 2 to 4 ms above the setting on a loaded machine (9 to 10 ms at 256 kbit/s, where transmission
counts), and a 100 Mbit/s link carries 93 of a possible 96.5 Mbit/s. A single BBR connection gets only 7.2 to 7.8 Mbit/s of a
10 Mbit/s, 600 ms link over its first 25 MB, which is a floor under the satellite scenarios.

## Several hosts

Servers of a host share one address, and a connection's source port says nothing of its owner.

| Option | Verdict |
|---|---|
| Match the socket's owner | Not enough: the accepting host cannot tell which remote server dialed |
| `IP_LOCAL_PORT_RANGE` | Needs a server setting that no operator would use, or a preloaded C library |
| A namespace for each server, with port forwarding | Needs forwarding switched on in the host |
| A group ID for each server, and source NAT into a port range | Built: one table, and no change to the server |

Within one host, the output hook undoes the NAT of a reply before the input hook sees it. Rules therefore match the
connection's reply tuple, not the packet's ports. `NetworkTest` checks all pairs of four processes on two hosts.

Links are refused across hosts. Dividing a link's rate among hosts would starve the one server that fetches for its side, and
so penalize exactly the design that we want.

## The rootless demo

A user namespace would give real drops, but a browser outside it could not reach the servers without a forwarder, some
distributions forbid it, and it needs nftables installed. The proxy needs only the JDK.
