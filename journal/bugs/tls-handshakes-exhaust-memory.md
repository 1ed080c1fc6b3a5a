# Unfinished TLS handshakes took over 600 MiB

Found by independent testing of the clients, with 16,000 connections that each sent most of a ClientHello of 32 kB.

**Cause.** Only the incomplete record counted toward the request pool. The JDK's engine consumes complete records, and retains the fragments of a handshake message.

**Fix.** `ClientTlsHandler` also charges the records since the last application data, up to 64 KiB. That covers fragments after a finished handshake, because the engine refuses application data between two fragments.

**Test.** `HttpServerTest.fragmentsOfATlsHandshakeCountTowardTheLimit`.

**Cost.** A handshake's bytes stay charged until the connection's first request.
