# TLS for federation connections

**Problem.** A heal opens connections on a cold JVM with one core, often over a slow link. Handshake CPU, handshake bytes and
bulk throughput all count towards heal time.

**Method.** Two engines in one process exchange buffers, so each CPU figure is the sum of both ends, compiler threads included.
Pinned to one core with the server's options (C1 only), three alternating runs, on a host at load 40 on 32 cores.

| Option | First handshake, ms | Next 30, ms each | 20 MB, ms | 200-byte record, µs | Handshake bytes |
|---|---|---|---|---|---|
| JDK TLS with the JDK's AES, hashes and key exchange | 80–100 | 11.3–14.3 | 810–910 | 12.5–15.5 | 506 + 513 |
| JDK TLS, ACCP as first provider, X25519 (**chosen**) | 80 | 6.3–6.7 | 40–50 | 3.0–3.5 | 506 + 513 |
| The same with P-256 | 60–90 | 5.7–6.7 | 40–60 | 3.0–3.5 | 539 + 546 |
| netty-tcnative 2.0.85, BoringSSL | handshake fails | | | | |

- BoringSSL through Netty's key manager failed with "Unable to find key material" for an Ed25519 certificate, and the binding has no
  setter for the signature algorithms that it verifies. Its newer credential API was not tried.
- Wrong guess: ACCP has native P-256 but no X25519, so the first version used P-256. With C2 enabled it looked faster in two of three
  noisy runs (12.7–22.0 against 17.0–19.3 ms). With C1 there is no difference, and X25519 saves 66 bytes.
- Disabling session tickets, compatibility mode and unused extensions took a P-256 handshake from 600 + 982 bytes to 539 + 546. The
  certificate has no extensions and a four-letter issuer, and no list of authorities is sent.
- A record costs 38 bytes, where TLS 1.3 needs 22; the JDK appears to pad each record. The driver flushes once for each connection
  and poll, so frames of one poll share a record.
- The engine of an inbound connection is created at its first byte, so a probe costs a TCP handshake only.
