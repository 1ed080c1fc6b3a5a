# An address with a port in `X-Forwarded-For` was ignored

- **Found by** a reading of the code.
- **How it showed.** Behind a proxy that appends the port, all clients shared the limits of the proxy's address.
- **Cause** and **fix.** The parser took only a bare address. The port is now removed first.
- **Test.** The trusted proxy cases of `HttpServerTest`.
- **Cost.** None.
