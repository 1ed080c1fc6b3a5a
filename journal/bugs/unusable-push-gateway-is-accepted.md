# A push gateway that could never work was accepted

- **Found by** a test of failure handling.
- **How it showed.** With an underscore in its host name, the server started and pushed nothing.
- **Cause.** Only the URL's syntax was checked, and the HTTP client refuses such a name.
- **Fix.** The start fails and names the setting, by the check that a bridge's URL has.
- **Test.** `ServerConfigTest.pushGatewayThatCannotBeRequestedIsRefused`.
- **Cost.** A server with such a setting starts only once it is corrected.
