# How `./weft` builds

## Problem

`./weft` must build only when needed, also when called concurrently or on a copied tree without Maven, and a rebuild must not
disturb running servers, whose JVMs read jars lazily.

## Options

| Option | Verdict |
|---|---|
| Modification times against a stamp file | Not built: a copy to another machine changes the times, and a deleted file changes none |
| Run from `target/` | Not built: the next Maven run replaces jars under running servers |
| An immutable directory named by the hash of the sources | Built |

The build runs in a copy of the sources, so the hash always names what was compiled. That gives up incremental compilation: the
first build took 11.7 s on 32 cores (48 CPU-seconds), for a release of 148 MB.

RocksDB, the Corretto provider, zstd and Netty extract their native libraries to `/tmp` at each start, 27 MB in all, and
SIGKILL can leave them there: 11 GB for 400 servers. The release holds them extracted, so processes also share their pages.

## Clean-up

A shutdown hook covers SIGTERM. For SIGKILL, `PR_SET_PDEATHSIG` would end the servers but leave the namespace or the host's
nftables table, and it fires when the spawning *thread* ends. Instead a small process waits for the end of a pipe from the
launcher, and then runs the same code as `cluster down`.
