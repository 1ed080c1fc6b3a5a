# The web client: one store, and the server's order

## Problem

Use in Chromium showed wrong results: a ban that hit the previously open room, messages out of order after a lost connection,
unseen messages marked read, and pages that disagreed with the server after an unseal. Hand-written DOM patching reused a row by its
key, with the handlers of the old room. The timeline also merged history pages and live events by itself.

## View library

| Option | Outcome |
|---|---|
| Lit | Not tried: it builds templates from HTML strings, which `trusted-types 'none'` forbids |
| Preact with htm | Maven Central had no WebJar of htm 3.1.1. Plain `h()` calls are also type-checked |
| Preact 10.28.0, the newest WebJar | Its check for virtual nodes is `constructor != undefined`, which JSON with `"constructor": null` passes. Event content is hostile JSON |
| Preact 10.26.4 | Chosen. Its check is strict. The UMD builds are used, because the module of hooks needs an inline import map |

A first visit transfers 89 kB in 1.4 s at 1 Mbit/s. Sending the content security policy with the page only, not with each module, took that down from 102 kB.

## Timeline

Clients cannot compute the history order, because they do not get parents. Sorting by timestamp would put a reply before its question
under clock skew, and arrival order differs among servers. So the page appends an event only if its timestamp exceeds all in
the window. Otherwise it loads the window again, at most once a second, and keeps the old rows until then. The same
reload handles seals, canceled redactions and skipped backlogs. The window has at most 200 rows, so it needs no estimated row heights.

A heal of 60,001 messages between two servers, with the page open over 1 Mbit/s. Three runs each, not alternated, on a shared machine. The new
figures need the server's `limited` windows too; the two changes were not measured apart.

| | 9055715 | Now |
|---|---|---|
| Newest message shown | 1.3, 1.3, 1.8 s | 0.8, 0.8, 0.8 s |
| Bytes until then | 107, 125, 162 kB | 8, 8, 8 kB |
| Bytes after 15 s | 1.6, 1.6, 1.7 MB | 11, 11, 11 kB |

With the servers' link at 1 Mbit/s too, the heal lasts about 18 s, and the page transfers 123 kB in repeated reloads (one run).
In one run of random scrolling at 256 kbit/s and 600 ms, with 721 messages from two servers across a split, no row on the screen moved, and the order always matched the server's.
An idle page with 200 rows uses 3.7% of one core and receives 180 bytes a second.

## Read receipts

A receipt covers all earlier arrivals, and after a heal those lie anywhere in the history. A receipt for the last visible message would
therefore mark unseen ones as read, so the page sends none for partial progress. The first rule required the first 20 unread
messages and the newest. A user who jumped to the first and then to the newest kept the badge, so the rule now requires just those two.

## Opening without a connection

A service worker needs HTTPS, and a Trusted Types policy for its URL, which the content security policy forbids. So the page and its files are in the HTTP
cache. The cost is that the reload button fails without a connection.

The first version refreshed its cache entry with `fetch("/", {cache: "reload"})`. After that request had failed in Chromium, the entry was gone,
so the page opened offline only once. It now compares versions with `no-store`, and reloads only if they differ.

## Sending once across logins

A transaction ID ends with its device. An ID in the content would cost every message incompressible bytes on the scarce link.
The outbox instead stores the last arrival index before its first attempt, and after a new login looks for its text among the user's later messages.
