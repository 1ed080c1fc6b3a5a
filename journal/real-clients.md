# Real clients and the web page

## Problem

Passing our own tests says little about clients that others wrote. And the built-in page shows text from every user of the federation.

## What each check found

| Check | Result |
|---|---|
| 10,242 distinct responses against the specification's OpenAPI schemas (63 operations succeeded at least once) | One deviation, kept: `/joined_members` gives `null` for a missing name or avatar, because matrix-nio requires the name's key. Errors with a status that an operation does not list were checked against the general error schema |
| 6,000 mutated requests | No internal error |
| Hydrogen | It shows no room after creating one. I suspected our room IDs; its source does not await the new room. The test opens it from the list |
| nheko | It stopped at message 61 of 150: it discards a `/messages` page without `end`, and the oldest page had none. No schema check could find that. With `end` on every page that has events, it reached the create event |
| Quaternion | Nothing. It asks for profiles without a token, and repeats the request with one |
| Screenshots | Paging back jumped to the top, because the browser anchored the scroll position to the button. Every assertion had passed |

Chromium's requests failed at random with `ERR_FAILED` while other clusters started on the machine. I took the cause to be its
reaction to changing network interfaces, without confirming the error code. The tests now run in their own network namespace, and it has not recurred.

## Encryption

My first version only raised the power level of `m.room.encryption` to 150. That stops moderators but not creators, and Hydrogen's
form for a new room has an encryption box. The event cannot be undone and no keys are exchanged, so the server now refuses it.
`/keys/upload` must succeed or Hydrogen cannot log in. It is the one endpoint that confirms what it does not store.

## The page

It is plain modules with JSDoc types, so a release needs no JavaScript build. Text enters the document only as text nodes, and the
policy `trusted-types 'none'` makes the browser refuse anything else; a test confirms the refusal.

"Held by N servers" is a query that spreads over the room, so the page asks about the user's newest message only, at growing
intervals. Earlier messages are its ancestors and show "at least N". On 12 servers cut in half, 12 of 13 counts were exact and took 10 to
49 ms. The one just after the cut took 5.8 s and said 3 where 6 held it, so the page keeps the greatest count it has seen.

## HTTP buffers

The first limit counted request bodies only. It had two holes: 64 stalled uploads blocked every send, and unfinished heads of
32 KiB were not counted at all, which over 16,384 connections is 512 MiB. Heads now count, and each connection may always buffer 2 KiB.

A waiting `/sync` kept its headers and its parsed query. A request now drops both when its handler returns. With 2,000 waiting
polls of four headers each, the live heap went from 2,144 to 943 bytes a poll (one class histogram each).

## Limits that one client could turn against others

A fixed limit on the connections of an address would restrict a camp behind one NAT or reverse proxy. A full server instead
closes a connection of the address that has the most. The limit of 10 failed logins for a user let any stranger delay that user, so it
now counts for each address, with ten times as much over all addresses. A stranger behind the user's own NAT can still do it.

## Holder counts

The first responses were sums. While a tree is repaired its eager links can form a cycle, and a sum then counts a server twice and can
reach "held by all". With one member that asks all for eager links, a test counts 10 holders among 5 if duplicates are kept. Responses are now sets of 8-byte name hashes: 1.2 kB for 150 servers.

## Declining an invite

A leave event must cite the room's history, so authoring one would make a server download and keep a room that its user refused, over
whatever link it has. Letting the inviter's server author a kick would act for a user who did nothing. Neither was built: the room shows
the user as invited.

## Second run of nheko and Quaternion

After the rewrite of `/sync` and of the HTTP layer, both were driven again under Xvfb against three servers. Each logged in with a
password, joined by a remote alias, sent during a cut, received 300 messages after the heal, banned or kicked a user, and paged back
to the create event. Neither failed. nheko logs a warning for each typing notification, which Weft does not serve.
